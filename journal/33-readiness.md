# 33. What "ready" means, and when a key or a disk may go

A review followed the runbook's change of keys on separate machines, and froze a ledger. With reserve/2 down, reserve/1 was stopped just after its
motion was enacted, and the newcomer was started on the same folder. The log orders a handover under the old keys, and only two of those were left.
The newcomer's `/readyz` said 200, and that was the runbook's only gate before destroying the one key that could mend it. The same review saw a
node "ready" four cycles behind, and `status` exit with 0 while acknowledgements took 88 s.

The cause was one word with two jobs. "Ready" was the signing guard, which is passed once after each start and never looked at again.

## Two words

To make the guard itself stricter would deadlock: a node that is behind, or in a handover, must vote to get any further, and the pacing of handovers
waits for nodes that have passed the guard. That was reasoned, and not tried. So the guard is unchanged, and is now reported as `signing`. `ready`
is worked out beside it, and nothing inside a node reads it.

| how to tell that a node is behind | why not, or why |
| --- | --- |
| Against the schedule: the last commit is overdue. | In an outage or a halt every node would be unready, though none is at fault. `KorvaneCycleLate` says that already. |
| Against its own log alone. | It misses a node whose log is itself behind. And all nodes lag their logs while they net, so the limit has to be long. Kept, at two cycles, for when a whole group is stuck on one block. |
| Against the heights in the log's own status messages. | They say what peers have stored, and not what they have applied, so slow netting everywhere would look like lag. |
| Against peers' reports of the last block applied and cycle committed. | Chosen. The figure is the highest that more peers report than can be Byzantine, so they cannot raise it. |

A single "behind since" time would flap for a node that keeps pace a minute behind: it reaches each old target in the end. The node therefore keeps the
time at which it first knew of each height. A node that hears no quorum is not ready either, since it cannot know. A Byzantine peer can bring that
about by silence, but only when so many others are down that it could stop the group anyway. In the same case it can hide a lag by understating its own progress.

## The key

`korvane may-destroy key` takes the old node's `node.toml`, and not a seat's name. Asked about a seat that had changed hands once before, it would have
said yes about the wrong key. It wants a quorum of the seat's group past the handover, each over TLS with its present key. One more than can be Byzantine
would prove that the blocks exist, but on a single honest disk. The other groups are not asked, since their logs do not need that key.

`TestAKeyThatTheLogStillNeedsMayNotBeDestroyed` rebuilds the review's case on real processes under load. All three running replicas answer 503, `status`
says `STALLED` and names the old node, and the command says "not yet". Starting the old key on the same folder mends the log, and that node then stops by itself.

The retired node's own exit, and the pacing of handovers, still rest on notices in the clear. Its last log line used to say "destroy its key file", and no longer does.

## The disk

A node did not know which archived days it lacked. It only logged when a scrub had read them all. To call every day missing until then would raise
the alert after each restart, for as long as the scrub takes at 32 MB/s. So each state machine keeps a list of its whole days, once in the data folder and once in the
archive folder, and believes only what both say. Damage under a running node is still found only by the daily scrub.

`korvane may-destroy disk` wants a quorum of the *other* nodes ready and complete. For an authority, each of them must also have cut, in every shard, the
cycle by which all batches that the disk could hold have lapsed. The time of the disk's last write comes from its files, so that nobody has to type it. At first the
command gave up if it could not confirm the schedule, which is just what happens when the council is stuck for want of that disk. The test showed it, and it now says who is behind.

## Intake

In the review's overload the waiting was done at the members, whose calls were refused and sent again. The age of the oldest row inside an authority
would have missed that, and a count of refusals would let one flooding member raise the alarm for ever. An authority now reports both the oldest
row that it has let in, and the *second* longest run of refusals among members. `status` takes the third highest of the seven, and says `OVERLOADED` above 5 s.
One member that is refused alone is only counted, however long it waits. Two in league can raise the alarm.

It was tried once on a real overload: 300,000 obligations in 30 s, with all 15 nodes and the driver on four cores. Acknowledgements took 3.2 s at the median and
13.7 s at p99, and every cycle was final within 0.7 s. Five looks in a row, 4 s apart, said `OVERLOADED`; the next had a warning about two authorities, and then all was well. In the
last four of those five no row inside an authority was 5 s old, so only the refusals showed it. The run of refusals reached 20 s, which is longer than rows waited. The
headline had called it their wait, and now says how long intake has not kept up.

## The stalls that journal 25 had only read

- **A council process refused archived cycles** was real. On the old code it had applied block 1 of 32 after two minutes. Peers now serve those cycles
  on one core that is kept for them, so a Byzantine peer that asks for them delays no recent cycle.
- **A batch on a stopped process's disk** was real, and still stops the council until that process is started. Nothing can read a disk whose process is down,
  and journal 25 says why batches do not move with their shard. It takes a Byzantine authority, and three honest ones that stop a process within minutes of moving its shard.
  [Journal 27](27-blocks.md#a-batch-that-only-stopped-processes-hold) later cut those minutes to seconds.
- **Lapses in the simulator.** In each of 15 seeds six batches are held back, to either side of their lapse, and the lapsed ones vanish from every disk.
  45 were taken and 45 lapsed, and nothing stalled. Two planted bugs, a batch that never lapses and one that lapses a cycle early, are both caught.

## Power cuts

`TestPowerCuts` in `ordering` is the review's simulation, rewritten. Only synced data is sure to survive, and the rest survives sector by sector. It needed
one variable in the package, through which its syncs go. Each seed now makes 40 faults, where the review's ran for a fixed time. Eight seeds made 654 power cuts in 23 s,
and checked 476 prevotes that were cast under a lock. Three syncs were then taken out in turn, by hand, and each made it fail: the WAL's before a precommit
and the signer's, with a second signature, and the block store's, with a log that never went on. It does not lose names of files, so it cannot miss a sync of a folder. Blobs and checkpoints are not in it.
