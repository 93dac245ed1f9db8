# 125. Closing states, and a day at a time

## The problem

Every export and every audit began at the genesis. At the brief's volume each year added about 8 hours to an audit. An unreleased first version in 0579c5ac had daily folders and results. It lacked recovery, and its audit from the genesis never checked the states that it passed.

## What was built

- **A closing state is a checkpoint that nodes took already,** as the day turns. A node copies it in the background save, keeps four, and signs one when an export asks. No replicated rule changed, and nothing is added between a cut-off and finality.
- **An export is the old one, less what the folder has.** It still ends "now", with the same rules for where each audit log ends. Parts are cut at closing states, and a closing state's file has only new volumes.
- **A result is the audit's books, and no state machine.** The next audit restores those from the closing states that the last one checked, by the code that an audit without a result uses too.

## Options

Only the chosen ones were built.

| question | chosen | set aside, and why |
| --- | --- | --- |
| Where does a day's export end? | Now, with each state machine's closing state wherever that falls | At one height for a whole group, as in 0579c5ac. It needs a second set of rules for ends, and leaves the hours since midnight in no export. Now an audit plays those hours twice. |
| How are a closing state's records checked? | A sum of hashes under a key drawn at the audit, against the sum of what its own state machine put | Making the same volumes: nodes cut them by blocks and junk that no audit log has. A signed running sum: a hash for every record at intake, and a public sum can be forged. |
| How are the books kept? | By reflection, with a hash of their shape | By hand: four people were adding books that same hour. |
| How do we know that nothing is left out? | Every sound history in the audit's tests is audited again in steps, and must give the same figures | A test of its own, which would have none of the later rules |
| The audit's own record of each trade | Sorted runs by trade date, in pages of 4 KB, opened when a date is asked for | Indexing the remembered days again: a retry of a forward trade names an older one. The node's archive: 16 MB for each such lookup. |
| What vouches for a result? | The auditor's key, as for shards' reports | A hash that the auditor notes each day |
| Second books from a closing state | None, and the report says so | A translation from the state machines, which is the shared code that they exist to avoid |

## Waiting trades

Each cycle visited every open trade. Those that only wait for their date are now parked by that date, with their sums against mandates, and woken by any outcome, cancellation or hold.
`BenchmarkWaitingTrades`, with 50,000 forwards: 199 more cycles cost 1.08 s before, and 0.03 s now. The open of a forward repo, and a venue's trade before version 4, are still visited.

## Measured

`go test -tags long ./test/faults -run NONE -bench 'Age$' -benchtime 1x` plays 60 days of 100,000 signed trades on 15 real nodes, whose clocks skip. It ran once, on four cores of a host with a load average of 150 to 500.
Each figure is the median of three days. A day has 24 cycles and no ledger transactions, so it understates what grows with those. After day 37 we deleted the authorities' old archive files by hand, to spare the disk.

| | day 10: processor s | day 60 | day 10: MB | day 60 |
| --- | --- | --- | --- | --- |
| export, written | 0.31 | 0.23 | 15.8 | 16.3 |
| audit, read | 1.53 | 1.38 | 43.5 | 46.6 |
| audit, added to the results | | | 5.0 | 5.0 |
| rebuild of an authority until it signs, fetched | 1.42 | 1.42 | 130 | 134 |
| recovery, read | 2.28 | 2.30 | 214 | 226 |

The host was busier on day 10, so the times resolve no more than about 20%. The bytes grow by 3 to 7%.

A recovery here is the council's plan and one node's restore, with a whole day to run again.

## What went wrong

- The hash of a trade's terms had a seed for each process. No test in one process could see that, and the first resumed audit on real processes failed the retry of a forward trade.
- The audit told its own records from the state machine's by their capital letters. Within the hour the shard ran out of small ones. A new `PutEach` also passed by the sum, through an embedded archive. Both failed true closing states, and the audits in steps caught them. Its own records now have a prefix.
- A test's council that begins to draft every book midway has records that no replay can make. Such stories offer no closing states.
- The first run of the benchmark counted a rebuilt node's whole life as its rebuild, and was stopped on day 13.

## What still grows

Each audit, rebuild and recovery indexes every lasting record again: one for each batch, ledger transaction, request and long-dated trade, and a few for each cycle. A result has 32 bytes for each cycle.

## Not built

- An audit with results cannot be divided among hosts.
- A rebuilt node has no closing state until the next midnight. If fewer than a quorum have one, the export goes without it.
- A release that changes the books cannot go on from older results.
