# A day at a time

## The problem

Every export and every audit began at the genesis. By extrapolation from 1.32 million obligations, each would be 0.6 TB and ten hours after a year.

## What was built

- **A base is a checkpoint that nodes took already:** the one after the block that commits a day's last cycle, or for a shard cuts it. A node now keeps a copy of its last three
  (`replica/bases.go`), and signs one's description when an export asks, as it does an audit log's head. No replicated rule changed, so version 1 has bases too.
- **A day's folder** (`storage/daily`) has what is new in each audit log, in the old file format, and a manifest. The parts are read as one stream, so the audit from the genesis and recovery needed almost no change.
- **A result** (`audit/result.go`) is each state machine's snapshot, the audit's books, and the records as volumes by day, in files that are named by their hashes. One hash vouches for all of it.

## Options

Only the chosen ones were built. The others were set aside by reasoning.

| question | chosen | set aside, and why |
| --- | --- | --- |
| When is a base attested? | When an export asks | Through the log: a new rule and format, and the signatures would age with each handover |
| Where does a shard's day end? | At the height of the council's commit | At its own cut: a late council nets the next cycle in the very block of the commit, and would lack its terms |
| How does the next audit find old identities? | It indexes the retained days' volumes again | Keeping the index: to catch a change, all of it must be hashed, and it never shrinks |
| How is a changed result caught? | The auditor gives its hash | A checksum in the folder: whoever changes the folder changes that too |
| How are the books stored? | By reflection, with a hash of their shape | By hand: some 70 fields, and one that is forgotten weakens the next audit unseen |
| Second books from a base? | The ledgers' only | Those of obligations: tries, turns and limits are kept in other terms than the council's, so a translation would be the shared code that they exist to avoid. The report says what was not checked |

## Measured

`go test -tags long ./test/faults -run TestCostOfADay -v -timeout 3h -costed-days 60` runs 15 real nodes whose clocks skip a day at a time. These are single runs on four cores of a busy host.
**The full size was not run to day 60:** its 288 cycles a day took a minute, and it was stopped after day 11. The smaller run added `-trades-a-day 20000 -cycles-a-day 2`.

| | 20,000 a day, day 10 | 20,000 a day, day 60 | 100,000 a day, day 10 |
| --- | --- | --- | --- |
| export, MB | 3.0 | 3.0 | 15.9 |
| export, s (median of five days) | 0.25 (0.19) | 0.13 (0.19) | 0.32 |
| audit, s | 1.11 (0.83) | 0.69 (0.67) | 1.81 |
| audit, processor s | 0.72 (0.66) | 0.84 (0.67) | 2.22 |
| added to the results, MB | 1.0 | 1.0 | 6.5 |
| an authority's restart, s | 0.43, 0.39, 0.46 | 0.19, 0.18, 0.17 | 0.28, 0.40, 0.45 |
| its rebuild, until it signs, s | 2.15, 2.10, 2.30 | 0.49, 0.55, 0.96 | 2.89, 2.59, 2.83 |

That day 60 is quicker is probably the host's load, and was not looked into. So the times cannot resolve 20%, and only the sizes and the processor time can. Few cycles and large batches also hide most of what still grows.

## What went wrong

- The first results lacked the shards' hash chain of mandates, which lives outside the books. Four of eight random histories found it.
- Two state machines can seal the very same volume, and wrote it at once under one temporary name.
- The command line cannot be told that a test's days have passed. So the test on real processes makes the later exports by the function that the command calls.

## What still grows with age

Lasting records are indexed again by each audit and each rebuild: one for each batch, ledger transaction, request and cancellation, and a few for each cycle. The books keep about 130 bytes a cycle.
At a trickle, with a batch for each trade, the batches' would be 3 MB a day. They could be serial, since a batch lapses within cycles, but that is a change of a replicated format.

## Not built

- Recovery from a base. A plan reads a daily history, but from the genesis.
- An audit from the genesis does not compare the bases that it passes with its own state.
- A base lacks the archived days. If a state machine asks for one, the audit ends with an error, and with no verdict.
- A node that is rebuilt has no base until the next day's end. While fewer than a quorum have one, only a whole export works.
