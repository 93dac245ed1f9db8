# Testing the machines: stories, simulation and a model

Figures are from a shared, noisy Xeon that was running other work.

## The problem

A run on real processes shows one order of events in some seconds, and never the same one twice. The failures of
delivery versus payment lie in rare orders: a deadline between two receipts, a withdrawal between two attempts, a
restart between an abort and the next lock. The machines are pure so that such orders can be chosen and replayed.
These tests were written by someone who had not written the machines.

## Stories

`internal/sim/story` wires one of each machine together, and a test moves them a block at a time. The known traps each
have a test by name, in `internal/council/traps_test.go` and `internal/ledger/traps_test.go`. Amnesia belongs to
`internal/group/ordering`, and a change of roster is not built yet. Before every block a second machine is restored
from the first one's snapshot, and must then say the same.

## Simulation

`internal/sim` runs intake, netting, the council and both ledgers on all fifteen nodes, with `machine.Admit`,
`machine.Load`, the tally and real signatures. The log's agreement is simulated, and so is the glue that carries shares
about: a bug in `internal/group` or in CometBFT is for the tests on real processes to find. Four members trade three
assets, so that they collide all the time.

    nice go test ./internal/sim -run Seeds -v -seeds 100000 -timeout 0
    go test ./internal/sim -run Seeds -seed 17      # one seed, with its story

The checker reads the raw blocks into a model with its own arithmetic. A commit moves the model by the obligations
that members are told have settled, not by the legs, so a leg that stands for no obligation shows up at once. A
certificate counts as existing once three honest authorities have signed it. Besides the five promises it checks that
replicas agree byte for byte, that evidence convicts only liars, that shortfalls cost three attempts at most, that a
cycle which everyone can pay for leaves nothing out, and that all resolves within 30 cycles of healing.

Seeds 1 to 100,000 broke nothing. They took 6 min 47 s on 12 cores, or 37 ms of one core each.

| what happened | times | what went wrong | times |
| --- | --- | --- | --- |
| blocks | 5,746,129 | crashes | 925,804 |
| cycles committed | 356,226 | of those, between deciding and signing | 20,403 |
| aborts for a shortfall | 195,890 | empty, old or rebuilt disks | 82,527 |
| aborts for a deadline | 33,486 | partitions, and ledgers cut off | 137,810 |
| aborts for a deposit | 3,578 | blocks by a lying proposer | 869,165 |
| third attempts | 10,174 | bad batches by a lying authority | 60,816 |
| obligations settled / rejected | 664,403 / 324,211 | wholly corrupt ledgers | 9,925 |
| reservations drawn / released | 30,011 / 29,711 | skewed clocks | 69,449 |

**Cost.** Signing and verifying are over half of it. We kept them, since a forged or repeated share is one of the
things under test. The nodes share one `Network`, which remembers good signatures, so each is verified once and not
fifteen times. Verifying a statement's shares together, before they are sent, took 300 seeds from 13.0 to 11.8 s.

**Planted bugs.** `TestPlantedBugsAreCaught` compiles each into a copy of the test with `go test -overlay`, so the
shipped code has no hooks. If a line that it edits changes, it fails and asks for the bug to be planted again.

| bug | caught by | first seed |
| --- | --- | --- |
| signing before deciding | one certificate | 1 |
| commit on one receipt | one certificate | 1 |
| a lock with a timer | locks hold | 9 |
| a release by anyone | locks hold | 1 |
| forgetting identities | exactly once | 1 |
| dropping what was carried | exactly once | 1 |
| a draw that pays nobody | conservation | 1 |
| instructions out of order | cycle order | 1 |
| a read that names too early a cycle | cycle order | 1 |
| no cover | three attempts | 155 |
| a snapshot that omits the round | replicas agree | 116 |
| no attempt after a deadline | progress | 8 |
| one signer counted five times | no panic | 9 |

The two slowest need a race or a restart in a later attempt. That is the thinnest part of what the seeds cover.

**The model follows the rules of a block.** When a forgery came to end a block for its stream, seeds 6 and 7 failed:
the model still took the good entries after it. It now has that same rule, exactly, and the seeds and faults are as
they were. Seeds 1 to 100,000 then passed again, in 5 min 51 s (33 ms each). The first table is from before that change.

## The Spin model

`model/settlement.pml` has five honest authorities, two liars who have signed everything, and two ledgers, over two
attempts. It takes the log's agreement as given.

| design | Spin finds | states |
| --- | --- | --- |
| ours | nothing wrong, and reaches every line | 35,269, which is all |
| sign once, with no log | safe, but a split vote leaves a lock held for ever | 250 |
| sign again to break the split | both certificates | 2,629 |
| a ledger with a timer | one ledger commits, and the other does not | 3,707 |
| an abort may overtake its lock | the lock is never freed | 14,443 |

## What was found

Nothing that broke a promise. Each machine's `Restore` was too trusting, and now returns an error:

- A ledger took snapshots with an account twice, a negative total, more locked than held, or a supply past 63 bits.
- The council took one with an open request twice, or out of order.
- A shard panicked on one that was ahead of its records.

Nine fuzz targets then ran for 40 s each and found no bad input. The slowest, which plays a whole cycle against a
corrupt ledger, managed 24,323 inputs; the fastest 3.7 million.

These are as designed, but easy to overlook:

- A deposit after attempt 1's receipt counts in that cycle only if there is a third attempt or a deadline. Otherwise
  it counts in the next, which is too late for an obligation on its last carry.
- A refusal for a future trade date is not remembered. Whoever holds that signed row can have it saved once the day comes.
- A corrupt ledger that takes aborts but never answers locks makes the deadline double sixteen times. Each attempt
  then holds the honest ledger's locks for 7.6 days, at the default of 10 s.

## After the work on speed

With eves and surveys in the simulated clocks, the 100,000 seeds passed again on c4a84ab, in 283 s on 12 cores: 356,697
commits, 8,254 third attempts and 926,555 crashes.
