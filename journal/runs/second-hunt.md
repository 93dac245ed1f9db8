# A second hunt

## What members and operators touch

One reviewer, who had written none of it, asked of each answer whether it can be false or stale, and of each command whether it can report what did not happen. It took under an hour, and most of it was reading.

| id | what was found |
| --- | --- |
| [edge-false-release](../bugs/edge-false-release.md) | `obligation` said `released since` of trades that were still held, or rejected for a hold. |
| [edge-statement-face-value](../bugs/edge-statement-face-value.md) | A statement or an advice gave a wrong face amount for a security that was listed while the command ran. |
| [edge-newcomers-sides](../bugs/edge-newcomers-sides.md) | The SDK's lists of sides lost those with a member whom it did not know yet. |
| [edge-request-after-the-end](../bugs/edge-request-after-the-end.md) | A request to cancel a settled trade was told that the trade stays due. |
| [edge-console-forgotten](../bugs/edge-console-forgotten.md) | A search for a forgotten trade left another trade's answer on the console. |
| [edge-forgotten-exit-codes](../bugs/edge-forgotten-exit-codes.md) | `prove` and `hold` exited with 3 for a forgotten date. |
| [edge-funding-condition](../bugs/edge-funding-condition.md) | `funding` counted on trades that the member's own limits would reject. |

Each but the last has a test that failed before its fix. The last was at first answered only with other words. Nothing was found in which data is lost, or a command acts twice.

**Two questions that were left open.**

- Funding counts what comes in from a trade that will be rejected as `OVER_MANDATE` or `DATED_LIMIT`. A test on real processes shows that, and that `worst` is then enough. B3 holds, but the command promised more than B3.
- Screening counts a replaced key's sides until the shard's next batch. In a test that was not kept, the preview of a new side was `SIDE_LIMIT`, the log's answer was `UNMATCHED`, and the old sides' status was already `SIDE_EXPIRED`.
  By reading, screening passes on only limits that are no answer (T4), and `SIDE_LIMIT` is not among them. So no member is misled, and nothing was changed.

**Run as a user would, on local networks with two shards and honest nodes.** After one motion had admitted a member and a venue, listed a security and replaced a key: trades, shaped and held ones, mandates, sides, reservations, feeds, proofs, statements, an export and an audit.
With workers, in a halt during which an authority's seat changed hands and the cycle was lengthened: a hold, a cancellation that timed out and was repeated, funding, `may-destroy key`, `renew`, and the audit of an older export. A cycle's statement had the same bytes before and after.

**Read, with nothing else found.** All of the SDK but its connections and its codec, against two liars and a node that lags. The commands of members and of motions, and files of trades. Feeds and their indexes, statuses, lists of sides, mandates, positions, proofs and the shard router, on the nodes' side.
Statements, `status`, the console's server and page, and the Node example.

**Not reached.** The audit's own checks, the API server's queues and limiters, the console's login, and `keygen`, `genesis` and `join`. No run had lying nodes, a midnight or archived days, but for the test of forgotten dates.

## The audit, setting up, and the console's login

Another reviewer went on from there, and first tried to break the fixes above.

| id | what was found |
| --- | --- |
| [audit-shard-not-told](../bugs/audit-shard-not-told.md) | A history passed its audit though a shard had taken a trade under a replaced key, a suspension or a former mandate. |
| [audit-unreadable-file](../bugs/audit-unreadable-file.md) | A sound history failed its audit on a host that could not read one of its files. |
| [ops-join-forgets-handovers](../bugs/ops-join-forgets-handovers.md) | `join` replaced an up-to-date genesis by an older one. |
| [edge-funding-past-limit](../bugs/edge-funding-past-limit.md) | Two cases of edge-funding-condition that its fix does not reach. It was fixed afterwards. |

**Read, with nothing else found.** The audit's checks of the council, the shards and the ledgers, its books of dates, holds, sides and mandates, its reports and its export. `keygen`, `genesis`, `join`, `consent` and `roster`.
The console's login, sessions and file of users. The sentences and exit codes of the commands for trades, sides, holds, reservations, mandates, holdings, proofs and motions.

**Not reached.** The API server's queues and limiters. Again no run had lying nodes, a midnight or archived days.

## The state machines

One reviewer, who had written none of it, read the council, both ledgers, a shard's rules, governance and the audit, and then their services. It took about half an hour. Nothing was found in which nodes diverge, stall or lose data.

| id | what was found |
| --- | --- |
| [audit-balances-before-waiting](../bugs/audit-balances-before-waiting.md) | `audit --balances` left out whatever had waited for the cycle's lock, and so differed from the statements. |
| [audit-transfer-signed-again](../bugs/audit-transfer-signed-again.md) | One Byzantine proposer could make a sound history fail every audit. |
| [core-reused-id-set-free](../bugs/core-reused-id-set-free.md) | A request was told `ID_REUSED`, and a copy of it was carried out later. |
| [core-former-key-reads-payments](../bugs/core-former-key-reads-payments.md) | A replaced key could confirm guesses at its owner's later transfers and reservations. |
| [check-two-former-keys](../bugs/check-two-former-keys.md) | Two tests' models failed a right answer, at seeds that CI does not run. |

Each of the first four has a test that failed before its fix. A second reviewer then tried to break those fixes, and went on with the hunt, as is told [below](#the-second-reviewer).

### What was run

| run | result |
| --- | --- |
| The simulator, 6,400 new seeds, governed, with all its other options but lapsing batches mixed at random. This was before the fixes. | Six failed, for the fault in its model. They pass now. |
| `TestEveryKindOfRowAndChangeMixed`, with small totals and motions that change them, which were not kept. 500 seeds from 50000. | Two of the first 300 failed, for the fault in its oracle. All 500 then passed. |
| The same test as it is, 300 seeds from 70000 | passed |
| `TestPaymentsAndReservationsMixed`, which is new, 400 seeds, after the fixes of the audit. Every block is also played from a snapshot, with only the entries that had an effect. | passed |
| `TestShortRun` of test/independent, once, after the fixes | passed |

### What was read, with nothing found

- **A commit that goes alone,** against halts, deadlines, closing balances, blocked reservations, queued releases and restored snapshots.
- **Handovers** in the council, the registrar and the inboxes, and the keys that an amendment may name.
- **The ledgers:** locks and cover, the waiting queue, quotas, pages of receipts, past versions, the journal and the agreed times. Their services of positions, verdicts and statements.
- **Agreed reads** in the SDK: positions, reservations, cycles, verdicts, statuses and funding, beside liars and across a handover.
- **Tallies** that outlive a repair of the schedule, mandates and their releases, lots, trails and holds.
- **A shard's** sides, cancellations, modifications, lasting records and totals, and the feeds.

### Not reached

Handovers on real processes under new faults, or with Byzantine programs. Netting and its search. Rules across archived days. A release of more reservations than one instruction takes was only read.

### The second reviewer

The attempts on the four fixes found [core-key-replaced-hides-payment](../bugs/core-key-replaced-hides-payment.md) and [client-lag-taken-for-lie](../bugs/client-lag-taken-for-lie.md). The rest found nothing. The tests of the first four runs were not kept.

| run | result |
| --- | --- |
| Netting, 9,918 small random books at the quick effort and 1,500 at the deep, with urgent marks and small limits for each stage, and some without the search. Each was fitted to its funds, to its cover alone, and from other lists. Legs, overdrafts, reasons and the places of urgent trades were checked by plain arithmetic. | passed. A first run of 20,000 was too long for its 100 s, and gave no result. |
| The six hostile books, of 300 to 20,000 rows, fitted without the search. The audit fails a cycle that passes its budget of steps, and these took at most 6% of it. | passed |
| 600 blocks in which a proposer orders transfers, a new key, a verdict and repeats at will, each audited and held against the statements | passed |
| 12 histories in which motions release 9,300 reservations at once, among cuts, commits, deadlines and late receipts, each audited | passed |
| `TestEveryKindOfRowAndChangeMixed`, 60 seeds from 91000. None had a row that `isProbe` excuses. | passed |
| The simulator with handovers, with everything, with dates and wrong clocks, and with releases by motion, 250 seeds each from 810000 | passed |

It read netting's fallback and an authority's record of it, the exchanges of urgent trades and the root causes; a shard's retries, sides and lasting records across forgotten dates and a repair of the schedule;
the succession in the council, and how the SDK counts ballots across a handover or an amendment; and the audit's books of shards, mandates, dates and holds, against entries in any order within a block.
It read only the outline of the search for value and how that gives its reasons, and ran nothing on real processes.

## Links and the log

One reviewer, who had written none of it, looked for lost data, divergence and stalls that never end in what this round changed in the transport, in package pace and in the consensus. It took about half an hour, and most of it was reading.

| id | what was found |
| --- | --- |
| [peers-reply-lost-to-silence](../bugs/peers-reply-lost-to-silence.md) | No long reply arrived over a thin link that fell silent now and then. This is older than the round. |
| [peers-liar-behind-cancelled-reply](../bugs/peers-liar-behind-cancelled-reply.md) | On a thin line a liar held a fetch for longer than is promised. Part of that is open. |
| [sync-thinnest-line](../bugs/sync-thinnest-line.md) | In a model, catching up never ends over a line of 0.2 Mbit/s or less. That is open. |

**Run, with nothing found.** A test that was not kept took the block store through 150 random sequences of 60 steps: appends, damage to a record, excision, blocks put in front, pruning and reopening.
After each step, every sound block that had not been pruned was read back unchanged. It had no crash within a step, and no two steps at once.

**Read, with nothing else found.** Dialling, admission, heartbeats, calls and a peer's share of memory. The store's gaps and rescue, backfilling, fetching, the bound on the backlog, the allowance for waste,
the wait after a failed round, blocks that a vote summons, the bounds on what is decoded, and the loading of periods and of the signer's state.

**Not reached.** Enquiries, and the transport's budgets of processor time.

## Storage and history

Two reviewers, one after the other, asked whether a node can claim history that it lacks, and whether today's business can wait for an archive folder. The second attacked the fixes of the first.

| id | what was found |
| --- | --- |
| [days-clock-behind](../bugs/days-clock-behind.md) | This known issue was fixed: a node whose clock was days behind waited for an archive folder. |
| [days-stale-list](../bugs/days-stale-list.md) | A list under a mount, or in a backup, claimed days that were on the lost storage. |
| [days-claim-during-repair](../bugs/days-claim-during-repair.md), [days-loss-forgotten](../bugs/days-loss-forgotten.md) | A day was claimed though a blob of it was known to be lost, and again after a restart. |
| [days-lost-during-write](../bugs/days-lost-during-write.md), [days-folder-changes-between-steps](../bugs/days-folder-changes-between-steps.md) | A mount that came or went at the wrong moment got, or hid, what was meant for another folder. |
| [days-backlog-archived](../bugs/days-backlog-archived.md) | After a long halt, restarted councils waited for archive folders. |

Each has a test that failed before its fix. Nobody else had tried to break the second reviewer's three fixes when this was written.

**Run on real processes.** An `archive_dir` that is absent, unmarked, late, away and back. A halt of nine days with workers, followed by restarts without archive folders.

**Tested, with nothing found.** `TestNoVoteIsGivenOutAfterASyncHasFailedOnce` is new. It fails one sync of the signer's file or of the WAL, and asks for that vote again and for a later one.

**Read, with nothing found.** The second reviewer followed a failed write, a failed sync and a torn file through the log's store of blocks, its WAL and the signer's two slots, through the index's additions, merges and resets,
and through the blob store's segments, large files and moves. An audit log has no file of its own in a node, and is as durable as its checkpoint. This took some minutes, and no fault was injected but the one above.

**Not reached by these two.** The log's rescue and backfill of damaged files, the index's reading of a run, the loading of volumes, and an export's files. No run used a real mount.

A third reviewer attacked the second's fixes, and a fourth attacked the third's. A fifth attacked the fix of days-stray-index-run, and found the last bug below. Each bug's file says who has tried to break its fix.

| id | what was found |
| --- | --- |
| [days-backlog-rebuild-waits](../bugs/days-backlog-rebuild-waits.md) | A rebuild waited for days that the peers had archived meanwhile. |
| [days-folder-goes-and-returns](../bugs/days-folder-goes-and-returns.md) | A mount that went and returned still deceived the checks on it. |
| [days-list-overtaken-by-move](../bugs/days-list-overtaken-by-move.md) | A list that was saved late paired the mount point again. |
| [days-stray-index-run](../bugs/days-stray-index-run.md) | A mount point's index run hid the storage's blobs. |
| [days-claim-while-unreadable](../bugs/days-claim-while-unreadable.md) | A node claimed archived days while it knew that it could not read them. |

**Read by the fourth, with nothing found.** The log's rescue, excision and backfill, with a crash after each file that they write. The index's loading, reading and merging of runs. The loading of volumes into an index that is behind, ahead or lost.
No fault was injected in these. An export's files were not reached, and again no run used a real mount.

**Run on real processes after the last fix.** Ten tests of damaged files, failed writes, archive folders and rebuilds passed. They took turns for one set of cores, and a limit of 580 s on the command ended it before two had finished. Those two then passed in a command of their own.

## Forged histories, and the API's queues

One reviewer, who had written none of it, forged a history for each promise of the audit that a quorum's node keys might get past, and then read the API server's queues and limiters.

| id | what was found |
| --- | --- |
| [audit-verdicts-past-the-end](../bugs/audit-verdicts-past-the-end.md) | A history passed in which one ledger had committed a cycle and the other had aborted it. |
| [api-light-callers-starve-the-rest](../bugs/api-light-callers-starve-the-rest.md) | A few dozen members with 16 rows each could keep every larger call out of a slow authority. |
| [audit-untold-in-a-halt](../bugs/audit-untold-in-a-halt.md) | During a halt, a shard's trade under a replaced key still passed. |
| [audit-record-chooses-roster](../bugs/audit-record-chooses-roster.md) | Entries passed that were signed by a retired roster, or by one that no motion had brought in. |
| [audit-export-cut-short](../bugs/audit-export-cut-short.md) | One liar and one laggard could make an export end before what the council had heard. |
| [audit-report-of-a-damaged-copy](../bugs/audit-report-of-a-damaged-copy.md) | A sound history failed for the report of a damaged copy. |

Each has a test that failed before its fix. Nobody else had tried to break those fixes when this was written.

**Run, in tests that were not kept.**

- 653 forgeries of one eventful history, each with a good signed head. Every audit record of every audit log was in turn dropped, repeated, cut off with all after it, given another epoch, swapped with the next and merged with it, or lost its first entry.
  Before the fixes ten with another epoch passed, and none does now. Any other that passes either has the honest history's figures, or is that history with an earlier end.
- Every bit of four outcome proofs was flipped in turn: settled and rejected, by certificate and renewed. All 34,320 were refused.

**Run after the fixes, once each.** The audit's long tests, with its planted bugs. `TestMembersAreNotDeceived`, whose liars misreport the lengths of audit logs, and `TestSeatsChangeHandsAndReservationsSurvive`. Both end with an export and an audit.
For the queue, `TestAnOverloadIsWorkedOffFairlyAndInOrder` and `TestAFloodStarvesNobody`. All passed.

**Read, with nothing else found.** A batch in another shard's audit log, reports of other shards and exports, the handovers in a file's header, and the verification of outcome proofs.
The API's admission filter, listener, limiters and their line, streams, the pool of signature checks, the shares of cores, and how rows are put to a log. No way was found for a caller to get another's answer, or for a call that the queue refuses to take effect.
A light call can begin before an earlier one of its own caller that waits. PROTOCOL.md already says that rows may be saved in another order.

**Not reached.** Forged statements, and forgeries of histories with venues, sides, holds or dates. The starving by light callers was shown only in the queue's model, and not on real processes.

### The second reviewer of forged histories

Another reviewer tried to break those six fixes, and then forged what had not been reached.

| id | what was found |
| --- | --- |
| [audit-second-certificate-past-the-end](../bugs/audit-second-certificate-past-the-end.md) | Past the council's end, a second certificate on a digest passed, and so did a reservation that its member had not signed. |
| [audit-lagging-shard-shortens-export](../bugs/audit-lagging-shard-shortens-export.md) | Shards that lagged, and two liars, could end an export before a cut that was netted. |
| [api-light-callers-fill-the-process](../bugs/api-light-callers-fill-the-process.md) | Some two thousand light callers could still keep every larger call out. |

Each has a test that failed before its fix. Nobody else had tried to break those fixes when this was written.

**Forged with good signed heads, in tests that were not kept.** The audit failed each of these.

| what | forgeries |
| --- | --- |
| sides | another tolerance or reference, a side turned into a withdrawal, the other party's signature, and two sides' signatures on one whole trade |
| holds | a hold turned into a release, made urgent, given another version, or put in the other party's name |
| dates | another trade date, settlement date, last day, time for acceptance, leave to hold or shape, each in a signed trade and in a venue's |
| venues | a bundle signed by a member's key, and a row with neither signatures nor a bundle |
| mandates | one that was raised, replayed or signed by a replaced key, each in the council's audit log and in a shard's |
| shards | a batch that five authorities vouched for as another shard's |
| the times in statements | a clock reading that was changed, signed by another replica, or out of turn |

A statement's files are not signed and are no part of an export, so the audit promises nothing of them but their times and closing balances. By reading, the SDK takes balances, movements and times only from two replicas that agree.

**Not reached.** No run had replicas that lie about statements. Past the council's end, a draw or a proposal that five node keys made up still passes as "not recomputed", as AUDIT.md says.

**A run that failed.** `TestBugsThatAllNodesShareAreCaught` could not plant two of its bugs, because the fix of edge-funding-past-limit had rewritten those lines.
The same two bugs, which ignore the buyer's mandate and the members' portions of the dated total, are now planted in the code as it is, and the audit finds both in the same words.
