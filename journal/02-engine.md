# The ordering engine

All three groups sit on `internal/group/ordering`. A cycle crosses a log several times in a row, so the time to order
one entry is most of the time to finality. We do not write our own consensus.

## Options

Seven nodes, real syncs, p50 / p99 in ms. The first two columns were measured earlier, for the starting design, with
separate processes on loopback. The last is `BenchmarkLatency`: Submit to Read at one node, with all nodes in one
process on one disk and **a network in memory**, on a shared 32-core machine with a load of 13 to 18. So the columns
are not like for like, and real links will add to the last.

| | stock CometBFT node | SmartBFT | CometBFT's consensus on our own parts |
| --- | --- | --- | --- |
| small entry | 19 / 29 | 6 / 11 | 5.8 / 12 |
| 30 ms round trip | 91 / 99 | 52 / 83 | 72 / 77 |
| 100 ms round trip | | | 212 / 221 (16 entries) |
| two nodes dead | 144 / 254 | 5 / 56 | 12 / 29 (8.5 / 22 in a quieter run) |
| 80 KB entry | | | 9.2 / 28 |
| four nodes; with one dead | | | 5.2 / 17; 6.8 / 20 |
| one node sees a decision, the rest restart | not tried | forks | holds |

We keep CometBFT's `consensus.State`, executor and WAL, and replace its node, switch, polling reactors, stores, signer
and timers. **We aimed for 5 ms and did not get there.**

## Where the time goes

A synced 4 KB append took 1.27 ms here, and an overwrite 0.42 ms. So block segments are filled with zeros ahead of
time, and the signer's state is overwritten in place. CometBFT's WAL appends, and asks for five syncs a block, or eight
at the proposer.

| seven nodes, two runs each | p50, ms |
| --- | --- |
| WAL synced whenever CometBFT asks | 8.3, 8.5 |
| WAL synced once a block (chosen) | 6.1, 6.4 |
| the same on a RAM disk, so syncs are free | 4.0, 3.7 |

The WAL matters for safety only when a node takes a lock, so it is synced before each precommit for a block. The
signer's file keeps the votes of three rounds, which is what gets a group back to its round after a power cut. Past
those rounds, or after a skipped step, the WAL is synced before every signature.

A block costs each node about 3.4 ms of CPU. Over 40% of that is checking signatures, since CometBFT checks the previous
commit three times a block, and we check it once more (see below). An idle node uses 0.45% of a core. Not tried:
a preallocated file under the WAL, and overlapping its sync with the signer's.

## Holes found by reading CometBFT

- **One hash, two blocks.** A block's hash does not cover its encoding, nor the round of its last commit. A proposer
  can give one node another form, and that node panics when the rest back the real one. We let in only one form.
  Without the check, `TestOtherFormOfBlock` shows the panic.
- **A lock lost in replay.** Claims of a majority, which make it count a liar's second vote, are not in the WAL. We tie
  each claim to a logged vote. Without that, `TestLockSurvivesRestarts` shows a node voting against its lock.
- **No replay without an end-of-height marker.** We rewrite the WAL at every start, with the marker and no torn tail.
  With replay disabled, `TestLoneDecisionSurvivesRestarts` forks.
- **Vote times follow the proposal's**, which a proposer could push past what can be encoded. Our votes carry a time
  fixed by their height, so no clock matters either. This attack was not reproduced.

Two unexported fields are set or read by reflection, and `TestPrivateFields` pins them.

## A wrong guess: always fill the block

Under the race detector, which makes copying very slow, `TestRandomFaults` stalled for 90 s at height 2. A backlog made
every proposal 3 MB, each came too late, and resending added to the load. Slow links would do the same. Now a block may
be 128 KB more than twice the last, and halves with each round that fails. Resends back off.

| `BenchmarkRecovery`: first new entry after 5 s of fault under load, worst of 3 | before | after |
| --- | --- | --- |
| 4 to 3 partition | 1,173 ms | 519 ms |
| all proposals lost, so rounds climb | 1,067 ms | 387 ms |
| every node stopped | 78 ms | 114 ms |

## Why the race detector stalled the log

With `-race` and its four schedules side by side on a busy machine, that test went on failing. Blocks were decided, but more
slowly than the load arrived, and a new entry waited over 90 s behind full pools. These are single runs on 32 shared cores, with
a load average of 150 to 650. The test was never changed.

| guess | what was tried | result |
| --- | --- | --- |
| a tick walks the whole pool, which was 11% of the profile | walk only the node's own entries | 3%, so it is kept; all four still fail |
| resending feeds the backlog | wait ten times as long to resend | all four fail |
| the schedules hinder each other | a process for each | still fails |
| the detector's own cost: a third of the time was in the kernel | `GORACE=clear_shadow_mmap_threshold=1073741824` | all four pass, in under 4 s each |

The detector clears its shadow of any buffer over 64 KB by mapping fresh memory, and every page of that then faults, which is
slow in a virtual machine. A block is copied many times on its way through a node. Run side by side, `TestOrders` took 116 s with
219 s in the kernel as the detector comes, and 3.7 s with 2 s when it clears in place. [.ci/race](../.ci/race) has it do that.

**Still open.** The episode shows how a log behaves on a machine that is far too slow. Pools are bounded by size, not by waiting time.
And after the fourth round the wait for a proposal grows by only 7.5 ms a round, so a single entry that takes a second to pass on,
and which no smaller block can split, needs some 60 rounds. `TestDamagedFiles` was seen at round 55 with an entry of 200 KB.

## Tested

100 seeds of `TestRandomFaults` (3,000 steps of stops, restarts, partitions, loss, wipes, rollbacks and damage, with
twins in half the seeds) showed no fork, stall or second signature by an honest node. The suite passed twice on two cores. `FuzzReceive` ran
only 115,000 inputs. Nodes in these tests are closed, not killed, and a power cut is modelled by deleting a WAL that
was never synced.

A node whose WAL or signer file is damaged starts again with no operator, but may have forgotten a lock or a vote.
It counts against the fault budget, as a wiped one does.
