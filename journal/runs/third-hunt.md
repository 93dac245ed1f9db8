# A third hunt

One reviewer, who had written none of it, looked for lost data and wrong answers where the [earlier](second-hunt.md) hunts had not gone. It was a short hunt, and most of it was reading. Nothing was run on real processes.

| id | what was found |
| --- | --- |
| [edge-advice-after-a-repair](../bugs/edge-advice-after-a-repair.md) | A repair of the schedule changed a sese.024 of the last early cycle between pending and failing. |

It has a test that failed before its fix. Nothing was found in which data is lost, nodes diverge, or an amount is wrong.

## What was run

The test was not kept. It made random books with carried, struck and urgent obligations. It fitted them under both rules and at both efforts, whole and through the stages of a large book, and some without the search.

It worked out the legs, the balances, the lost value and the budget again by plain sums, and failed any fit that fell back. Under the default rule it did the same for each shortfall's account and amount.
Where nothing was urgent and the budget did not bind, it also tried every exchange that age could claim.

| run | result |
| --- | --- |
| 31,777 books of up to some 300 obligations, with amounts and supplies of up to 2^63-1. In those of up to nine, the bound on the lost value was held against every possible choice. One in eight was fitted again on one core, from other lists. | passed |
| 409 books of 1,500 to 13,500 obligations among up to 82 members. Each was fitted on four cores, and again on one from other lists. | passed |

## What was read, with nothing found

- **Enquiries and handovers:** the signed notice, late answers, dismissals, the wait for a steady group, and the tally of shares across a change of seat. For a restart, the files of rosters and periods, and the council's snapshot of a succession.
- **Netting:** all the stages of a large book, urgent exchanges, the fallback and an authority's record of it, and root causes. In the search, its sums, budget, recovery, rule by member and exchanges for age.
- **Days:** lots and their renewal, holds on what waits, trails, lasting records and forgotten dates. Also the reading of archived volumes, and work that is cut short and run again.
- **Releases by motion** beyond one instruction, against receipts, the forecast and snapshots.
- **Statements:** every ISO 20022 message and both CSV files, back through the feeds and the ledgers' journals to what a commit does.
- **The latest fixes,** from 3704da1 to 445a905a: funding past a limit, replaced keys, exports, standbys, the pairing of archive folders, the pace of downloads, the API's queue and the audit.

## Not reached

The search's auction, relaxation, dive and annealing were tested only through their results. No book was large enough for the default limits to divide it. Handovers with restarts, and releases beyond one instruction, were only read.

## What members and operators are told in unusual states

Another reviewer first tried to break the fix above, and then looked for other answers about the past that go by the present schedule, rules or keys. It then asked of the commands' sentences and exit codes, and of the SDK's methods, whether they can be false.
Most of it was reading.

| id | what was found |
| --- | --- |
| [edge-funding-early-cycles](../bugs/edge-funding-early-cycles.md) | After a repair, funding left out dated trades that the waiting early cycles would try. The command could also name a cut-off that its figures were not for. |
| [edge-motion-told-wrongly](../bugs/edge-motion-told-wrongly.md) | A motion with five approvals was called certain, and a repair was given a time at which it lapses. |

Each has a test that failed before its fix. Nothing was found in which data is lost, or a command acts twice.

**Read, with nothing else found.**

- **The past against the present:** each use of a cycle's cut-off or day in the SDK, the commands, the tools and the servers. Days' statements against repairs, halts and changes of length. Feeds, and sides that expired before a repair.
- **Commands:** those for trades, sides, holds, mandates, holdings, reservations, outcomes, statements, cycles, proofs and motions. Also `status`, `evidence`, `roster`, `may-destroy`, the exit codes of `export` and `audit`, and files of trades.
- **The SDK:** submitting, cancelling, sides, holds, mandates, statuses, feeds, positions, movements, reservations, proofs, motions, refreshing, and how a poll counts.
- **The console:** its server and its panels.

**Not reached.** The SDK's outbox, bundles, export, roster and watchers. `keygen`, `genesis`, `join`, `consent`, `console`, `up`, `demo` and the commands that measure. The audit's own checks, and the Node example. No new fault was run on real processes.

## The rest of the SDK, setting up, and the Node example

A third reviewer first tried to break the two fixes above. Each had left out one case, which now has a test that failed before its fix: a [funding read before the repair](../bugs/edge-funding-early-cycles.md), and a [motion that a repair lets lapse](../bugs/edge-motion-told-wrongly.md).
The hunt that followed was short, and all of it was reading. It found nothing.

- **The outbox:** calls that several submissions share, withdrawal and failure, and when an error may say that nothing was sent. Also its window, and the poll beneath it.
- **Rows that the SDK answers itself,** because no call can carry them. For obligations, sides, bundles, transactions, reservations and mandates, each such field leads to a refusal, and never to an acknowledgement.
- **Bundles:** signing, division among shards, and proofs of ranges.
- **Export:** the choice of a length, downloads that share a file, vouching, and the naming of the files.
- **The roster and watchers:** learning handovers, forgetting retired nodes' words, gaps and repeats in a stream of verdicts, and the operator's reads.
- **Commands:** `keygen`, `genesis`, `join`, `consent`, `init`, `up` and `console`, chiefly for a key or a file that they might replace.
- **The Node example:** what it believes of answers, statuses, certificates and handovers.

**Not reached.** `demo`, the commands that measure, and the audit's own checks. No new fault was run on real processes.

One run failed. A first draft of the funding test made the read ask for overruns, which the SDK's fake authorities do not serve, and so it timed out.
Another was cut off by its own time limit while it shared one place for clusters. Its last test, `TestOperatorsRepairTheScheduleAfterARestartWithAWrongTime`, passed when it was given more time.
