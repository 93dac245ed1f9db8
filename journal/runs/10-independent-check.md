# Checking the promises from outside

## The problem

The service's own tests share its code and its authors' reading of the brief. So
[test/independent](../../test/independent) was written from the brief, `docs/` and the schema by somebody who had not read
the service. It also tests the claim that PROTOCOL.md is enough to write a client. It was: the signatures, proofs and
hashes of legs agreed with the nodes on the first run.

## Choices

These were argued, not measured.

- **Judge each node alone.** No node lies in these runs, so each single answer must be true. Believing three of seven, as
  the SDK does, would hide a replica that has diverged.
- **Keep the books, and search for no linearisation.** Orders and commits carry the version that reflects them, so each
  read has one right answer. Only reservations have no version. Each gets a window, from the highest version seen
  before it was sent to the lowest of anything sent after it was answered.
- **Net again.** Statuses could agree with each other and still not be what was certified. The checker nets what each
  cycle is said to have settled, and must get both hashes in the certified proposal.
- **Bound what members cannot see.** Nobody outside knows the balances to which a cycle was fitted. "Would not fit" is
  held against the least that an account can have had, so it misses close cases but raises no false alarm.
- **JSON on the wire**, so that the record holds the very bodies. It costs about 25 MB a minute, compressed.

## Runs

On a shared machine with a load of 60 to 130 on 32 cores, with two threads a node. "Nodes hit" counts each node that
each fault touched. **No promise was broken**, and no node crashed.

| seed | commit | length | nodes hit | of them disks | cycles | attempts | obligations | orders and requests | reads of positions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, at half rate | 7082069 | 1m48s | 143 | 24 | 106 | 187 | 27,278 | 7,489 | 16,558 |
| 2 | 7082069 | 6m35s | 487 | 84 | 370 | 724 | 173,999 | 41,423 | 97,933 |
| 3 | b080b86 | 4m15s | 334 | 56 | 247 | 498 | 116,486 | 28,983 | 65,149 |
| 4 | 8b1fef4 | 1m48s | 149 | 24 | 102 | 184 | 49,632 | 9,704 | 26,253 |
| 11 | 695bd8e | 5m18s | 503 | 88 | 308 | 531 | 155,371 | 44,239 | 82,442 |

In seed 2, 66 cycles needed all three attempts, 6 attempts met their deadline, 2,171 obligations were rejected, 533 debits
hung on a deposit from the last fifth of a cycle, and 3,239 reservations were drawn or released, each in a race of the two.

The short run also plants 28 wrongs in its record, one at a time, and each must break the promise that it aims at. One
did not at first: it carried an obligation of cycle 1, which the judge rightly put down to promise 8 and not 11, as
the opening balances were deposits of that cycle. It now picks a later one. At 100 obligations a second the short run passed but
took 184 s on two busy cores; at 30 it took 45 s. It stays at 100, since a test's load is not cut to save time.

## Again, after the last fixes

Seed 11 was run once, from a clean export, by somebody who wrote neither the service nor the check. The machine's load was
20 at its start and 149 at its end. In 62 faults **no promise was broken**: 22 of the 23 rows were kept, and 18 was not exercised.
Eighteen cycles needed all three attempts, 5 attempts met their deadline, 1,997 obligations were rejected, and 3,750
reservations were drawn or released.

The promises were also listed afresh from the brief, PROMISES.md, ARCHITECTURE.md and PROTOCOL.md. Each of the brief's five and
of the twenty has its row. The run says nothing of what follows, though other tests may.

| not covered | what |
| --- | --- |
| as the check's README says | Liars (16, 20, and the lying half of the fault budget). Failed writes and loss of power (18, and the disks of 6). Votes and signatures while catching up (17). What a ledger sees of the other (15). All timing: the five-minute window, "prompt" (19), and the 100 ms that 9 now allows. The amount in `lacked`, the lists behind `intake` and `left_out`, and the `member` rule. |
| the brief's size | A cycle here has about 500 obligations, not 40,000 among 600 members and 3,000 securities. So entries over a megabyte are not aimed at. |
| promised since it was written | The reason for a misspelt asset or a malformed identity in a read. `NOT_KEPT` below a call's own minimum. That *only* the attempt after a first abort has cover: the check takes none or gross cover on any commit. That an attempt's `cause` is the true one. |
| PROTOCOL.md | Malformed or oversized calls as a whole, and cycle 0. gRPC, gRPC-Web and binary bodies, but for the SDK's reads. Crafted signatures under ZIP-215. The refusal of a bad genesis. Receipts, eves and surveys, which members never see. The SDK's calls other than reads of positions. |
| ARCHITECTURE.md | That the scrub repairs history which rots under a running node, that the log is pruned, and that a checkpoint needs more offers than could be lies. That what is carried goes oldest first. |

## With workers, governance and the back office

The promises were listed afresh once more, by somebody who wrote none of the service, and the table now has 41 rows. Two places in the
service's code were read, each only to word a correction below. The short run plants 65 wrongs.

- **A row is judged by any edition that it can have met.** An acknowledgement names its cycle, and so its edition. A refusal does
  not, so it gets a window: from the last cut seen before it was sent, to the last that was due when it was answered.
- **What was refused for the time being is sent again at the end.** A copy whose answer was lost may have gone through after a
  reinstatement, and the books would lack it.
- **Pages are judged one by one**, against the whole feed as it follows from the statuses. Then any order of nodes is covered.

Each run was `-duration 4m` at 600 obligations a second, on 32 cores that others were loading.

| seed | workers | load | faults | cycles | obligations | orders and requests | amendments | handovers | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 0 | 30 to 550 | 28 | 451 | 147,643 | 20,124 | 77 | 2 | kept, once the judge had learnt 1 and 2 below |
| 22 | 2 | 30 to 550 | 29 | | 146,533 | 19,805 | 83 | 2 | **stalled**, and so was judged only in part |
| 23 | 2 | 370 to 150 | 24 | 499 | 206,664 | 27,756 | 121 | 3 | kept |
| 24 | 0 | 370 to 175 | 20 | 501 | 198,687 | 24,533 | 106 | 3 | kept |
| 25 | 2 | 145 to 265 | 40 | 281 | 153,307 | 30,557 | 106 | 3 | kept, once the judge had learnt 3 |

Seed 22 gave up after two minutes of waiting for a new cycle to settle. From the moment that the load rose, the council's log made
three blocks a second in place of 34, and settled about half a cycle a second while more than one was cut. It never stopped, but ended 144
cycles behind. A short run stalled at a load above 1,000 too, with a block every two seconds. Waiting cycles are settled one by one and never
merged, so **a network that needs longer than a cycle for a cycle never catches up**. The patience was left as it is.

No run showed a wrong answer. Three times the judge was wrong, and each record was judged again, not made again:

1. A lagging node says `NOT_READY` for single rows. PROTOCOL.md's "even for one row" had been read as failing the whole call.
2. A motion that had five approvals before the cut-off of cycle 46 was enacted with cycle 48. After an outage one cut closes all
   overdue cycles, which no document said. The rule now goes by the cuts that the record shows.
3. An obligation was refused for a replaced key, and then saved by its cancellation. PROTOCOL.md says so; the judge had overlooked it.

The documents also lacked what a proposal's `epoch` is; that cover leaves out what is cancelled or struck; that two more calls need no
pass; whose account a shortfall names under the `member` rule; and that a refusal for an unknown name or key may not last. All are there now.

## Slow, though not wrong

1. **A second for each round trip to TitleNet, for 20 s after a restart** (seed 1). `titlenet/0` and `/2` were killed at
   1.1 s and started at 4.0 s, and both caught up within 0.1 s. Until 23.6 s, each attempt then took about a second (30 ms
   afterwards), and reservations of bonds up to 1.3 s. Meanwhile orders took 12 ms and reservations of cash 40 ms, at the
   median. Settling fell 16 cycles behind. It looks like instructions or receipts arriving only by a resend. The cause
   is not known: it did not come back in seeds 2 and 3, nor in 50 s of killing the same two replicas.
2. **Two wiped authorities took 34 s to catch up on 87 s of history** (seed 2, at 88.6 s). They applied the log from its start,
   at about 125 blocks a second, while it grew by 20.

## Where the documents fell short

All ten have since been closed: the first nine in PROTOCOL.md (268dc45, which also made misspelt reads fail with a reason), and
the last in PROMISES.md (160b071). That was confirmed by reading the documents at 695bd8e.

| where | what |
| --- | --- |
| promise 14 | `GetPositions` takes a misspelt asset, or the other ledger's, and answers as if the account were empty. `GetStatus` says `UNKNOWN` of an identity that is malformed. Neither gives a reason. |
| `NOT_KEPT` | It is also the answer when `as_of.version` is below `min_version`, where asking the others cannot help. |
| `Attempt.cause` | Nothing says what "deposit" means, or whether it counts among the three attempts. The checker counts it. |
| Proposal | PROTOCOL.md does not say which attempts have cover, or its sign and amounts. Every commit had either none, or the gross outflow of all that was due, positive and capped at 2^63-1. |
| `Shortfall.lacked` | It is not defined, so it cannot be checked. |
| Pass | Any member's pass may carry another's order or reservation request. The schema says so only of obligations. |
| Checks | Not stated: a signature of the wrong length is `BAD_SIGNATURE`, cycle 0 is `MALFORMED`, and a member may be its own beneficiary. `BAD_ID` does not name an obligation's fields. |
| `WatchVerdicts` | Nothing says how far back it reaches. It reached cycle 1 at every replica, also after a wipe. |
| key files | Their format (`seed = "HEX"`, an RFC 8032 seed) is not described, and a client must read them. |
| PROMISES.md | It does not name the test of each promise, though the README says that it does. |

## After the last fixes, with everything in

Three runs at 174ee74, each made once and judged once, by somebody who wrote neither the service nor the check. Each was `-duration 4m` at
600 obligations a second, on 30 of 32 shared cores. Seeds 26 and 27 ran side by side, and 22 after them.

| seed | workers | load | faults | nodes hit | of them disks | cycles | obligations | orders and requests | amendments | handovers | cancellations (won) | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26 | 2 | 35 to 114 | 44 | 353 | 52 | 277 | 142,473 | 36,139 | 129 | 4 | 4,508 (3,562) | kept |
| 27 | 0 | 35 to 114 | 45 | 389 | 48 | 279 | 124,979 | 33,936 | 122 | 8 | 4,338 (3,407) | kept |
| 22 | 2 | 55 to 25 | 46 | 336 | 52 | 278 | 132,851 | 39,821 | 128 | 5 | 4,815 (3,761) | kept |

**No promise was broken, and no run stalled.** With workers, 40 of the 41 rows were kept and 18 was not exercised. Without them, 21 was not
exercised either. In all, 50 cycles needed three attempts, 13 attempts met their deadline, and 1,440 cancellations lost by one cycle.

**Seed 22 has two results, and both stand:** it stalled at a load of up to 550, as told above, and was kept at about 50. The second does not
show that the first is cured. The code differs, but it was given a tenth of the load, and waiting cycles are still settled one by one.

The check's list was held against the brief and PROMISES.md once more. The brief's five, 6 to 21, and all of B, G, R and A have a row, **but for
A4**, which its README admits. These clauses have no rule, and are not among what the README says that it cannot see:

| promise | clause |
| --- | --- |
| the fault budget | That a group's next handover is held back until a quorum is past the last. That batches left behind by a move are found, and that one held back lapses: only a loss would show. |
| 6 | A signer whose shard moved is excused for longer than the promise allows ([the third reading](13-changed-tests.md)). |
| 21 | That a worker is never readier than its council process. That terms taken from peers need three of them, which only a liar would show. |
| B3 | That a member who deposits what funding asks for is short of nothing. Only the list of what is unsettled is judged. |
| G1 | That nodes' keys count for nothing. The forged approvals are by other operators' keys and replaced ones. |
| G5, R4 | That the SDK refuses an amendment which does not prove itself, and that evidence convicts nobody of another holder's words. Both need liars. |
| A3 | That a proof shows nobody else's trades. |
