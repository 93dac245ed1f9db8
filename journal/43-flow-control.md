# 43. Flow control

At 80% of capacity, a power cut of 10 s left acknowledgements 88 s slow for as long as the load lasted. Each refused call was sent again whole, by its own loop,
so service was a lottery and old rows starved. A first-in-first-out window in the SDK cured that for one client, but 600 clients share no window.
[PROTOCOL.md](../spec/api.md#flow-control) has the rules that came of this, and [PERFORMANCE.md](runs/performance-of-version-1.md#overload-and-recovery) the final runs and their hosts.
Every figure below is from those hosts, with 600 clients, and from a record that passed its check.

## Who decides whose rows go next

These were compared by reasoning, and only the last was built.

| option | why it lost, or won |
| --- | --- |
| Refuse when full, with a time to come back | Who gets a free place is still luck, and a league that ignores the time wins it. |
| Serve the oldest row first | Only the client knows a row's age, so a flood would call itself old. |
| Grant credits to each member | Credits that a quiet member holds are capacity that nobody uses, and every grant costs a round trip. |
| **A short fair queue at each authority, and a window at each client** | The authority orders what it holds, whatever clients do. The time that a call queued tells its client how much to send. |

A call takes its turn only after its body has been read. Otherwise a member could hold the window by never finishing its calls. So "refuse before reading" is a forecast from the
request's length, and a call that passes it can still be refused.

Plain start-time fair queueing failed its first test. Twelve flooders reach the same position together, and a member that sent 500 rows a second then waited for a full call of each.
Ordering by finish time would starve large calls beside many small ones (reasoned). A member that has sent less than its share may now stand up to 4,096 rows behind the rest, and so goes first.

## What the runs taught

| what we saw | cause | change | after |
| --- | --- | --- | --- |
| At only 20,000 a second, p99 was 3.5 s, and capacity was 41,000. | Two hosts were slower. Their shards waited for batches that were still in line to be checked, although five others had checked them. | Store a batch at once, and skip its check if the log takes it first. A slow authority sends callers on (`only_if_prompt`). | 0.9 s, and 53,000 |
| In an overload, light members' p99 was 1.7 to 2.1 s. | The window aimed at 700 ms, and swung. | Aim at 550 ms, with half the gain. | 1.2 to 1.9 s, and capacity within the noise |
| After a power cut p99 was 27, 28 and 52 s. | Equal shares serve the largest member last, and it sends a quarter of the rows. A fluid model gave 23 to 29 s. | Old rows earn a larger share, for two minutes after an outage. | The model gave 19 to 24 s for a limit of 8 shares, and 17 to 19 s for 32. |
| With that, p99 was 33, 43 and 53 s, and in a second round 25, 30 and 28 s. Nothing was normal after 90 s. | Once only the largest members had a backlog, the group saved about 57,000 a second, and not 65,000. One call of 4,096 rows was an authority's whole window, so its stages took turns. | While calls queue, they have at most 1,024 rows, and go to all authorities in turn. | 58,000 to 73,000 a second, p99 of 23 to 27 s, and normal after 52 s |

The first row made two changes at once, so we do not know the part of each. The last row's cause is inferred from its cure.

**The limit of 32 shares is not shown to be better than 8.** Its round was worse, but the power also failed later in the cycle, and nodes took longer to restart. We kept it on the
strength of the model, and because the median wait rose towards the p99, which is what serving by age looks like.

**What is left is the restart.** The power is off for 10 s, but nothing is saved for 13 to 18 s. Authorities took 0.7 to 8 s to catch up. Both rounds in which the power failed about a second before a cut-off were slower than the round beside them.
A profile of those seconds shows no single cause: a fifth is replaying the shard, a tenth is gathering the open cycle's terms again, and a tenth is 600 TLS handshakes.

## What a call costs

We expected 600 clients to be limited by the cost of calls. They are not. In a profile of an authority at capacity, signatures took 60% of its processor time, and everything in
its HTTP handlers 12%, most of which was signatures too. It answered about 500 calls a second.

- A row costs one call at most. The SDK pools a member's rows while four of its calls are under way.
- An authority pools small calls while they wait for a core, with no timer, so an idle one adds no delay.
- A client checks five signatures for each batch that has some of its rows. The replay's clients used to share one memory of good signatures, which flattered them. Each now has its own.
- A client asked all seven authorities for their routes every 10 s, which at the brief's pace would be several calls for each row. It now asks only the one that it calls.
- A new client took 300 ms for overdue, which a first call with its handshake can exceed. It now starts from 1.2 s, and its estimate rises faster than it falls.

## Leagues

| what a league could do | now | test |
| --- | --- | --- |
| Four members held most of `Submit`. | Each gets what any other member that wants it gets. | `TestALeagueThatFloodsGetsNoMoreThanAnybodyElseWhoWantsIt` |
| A dozen filled the memory for requests. | The member with the most loses its oldest call. | `TestALeagueCannotFillTheMemoryForRequests` |
| A dozen took all the streams of verdicts, and read old ones outside the rationed cores. | The member with the most loses its oldest stream, and a stream that is behind takes turns on those cores. | `TestALeagueCannotFillTheStreamsOfVerdicts`, for the first part |
| It spent an origin's budget of no-op rows, so that honest retries were put off. | A quarter of the budget is divided equally, and nobody can spend another's portion. | `TestALeagueCannotSpendAnotherMembersPortionOfNoOpRows` |

These tests were written with the fixes, and not run against the old code. The limiters of reads, reservations and ledger transactions are as they were.

## The restart, again

The power cuts on separate machines came after only two settled cycles, and authorities still took 2.5 to 3.7 s to catch up, even with their shards in workers. TitleNet took 1.1 to 1.8 s, and in one round up to 3.9.
We guessed that leaner rows and paced blocks had made checkpoints rare. A local run agreed: after 1.2 million obligations in six cycles, neither the council nor a ledger had any checkpoint.
So a restart netted every cycle again, and could have had to net 16. The runs on separate machines were therefore nearer the best case than the worst.

The council now counts the obligations that it has netted, and a ledger the legs that it has booked. A checkpoint is due after 262,144 of the first, or half as many of the second. That weight is a rough choice:
the local run gives about 1 µs for an obligation and 2 µs for a leg. The counts are not in the snapshot, since only their growth matters. Every story in the state machines' tests checks, at every block, that a restored copy counts the same.

Two rules keep the snapshot out of a cycle's finality. The council's waits for the block in which both ledgers have reported the commit. A ledger may get no block after the commit until the next cycle, so it cannot wait for one.
It stays at that height, and waits 250 ms or until another block comes. We did not measure what either rule saves. While cycles overlap without a break, the state machines are always busy, and only the older limits apply.

An authority's restart fell from 2.0 to 2.5 s of processor time to 0.9 to 1.4 s. [PERFORMANCE.md](runs/performance-of-version-1.md#overload-and-recovery) has the rest. That is one run of each build on one busy host.

| what else we looked at | what we found |
| --- | --- |
| The SDK's reconnection and back-off | The first acknowledgement came within about 0.8 s of the fifth authority's catching up, with one client. A pause is at most 0.5 s. We left it, and did not try 600 clients. |
| The shard | It is now about 60% of a short profile of a restart. It takes a checkpoint about every 550,000 rows, so its worst case is about four times what these runs redid. |
| Counting the shard's rows too | Not built. It would halve that work, but double the index's runs, and a shard's checkpoint can fall on a cut-off, where it waits for the one before. We could not measure that cost on this host. |
| Voting before the state machines have caught up | Not built, because it changes the signing guard. |

## The power cuts, repeated

We then made nine more runs on separate machines, with the power cut after three or four settled cycles. [PERFORMANCE.md](runs/performance-of-version-1.md#power-cuts-with-shorter-restarts) has each of them.

The restart is no longer what is left. Nothing was saved for 11.5 to 12.9 s, of which 10 s is the outage. Without workers, the median authority caught up in 1.1 s after a cut in the middle of a cycle,
and in 1.9 s after one just before a cut-off. The slowest took 4.1 s. With workers, a council process took about 0.3 s and a worker 1.3 to 2.8 s. TitleNet took 0.2 to 0.3 s after a cut in the middle of a cycle.

We expected that to bring p99 under 25 s, and it did so in only 4 runs of 9. The tail now follows the rate at which the backlog is worked off. With 51,200 a second offered, networks that saved
61,000 to 63,000 met both targets, and networks that saved 55,000 to 58,000 missed both.

**We do not know why the second group saved less.** It is the second time that a round with the cut just before a cut-off saved about a tenth less than the round before it. We blamed the hosts the first time.
Both times it was also the later round, so these runs cannot separate the moment of the cut from the hosts' speed. Cutting networks at different moments, side by side, would. We took no profile.
