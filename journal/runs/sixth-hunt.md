# A sixth hunt

The whole system was divided once more among reviewers who had written none of it. The hunt began at 8b4a074.

These are the bugs that it found, with those that came to light as its fixes were attacked. All but two are fixed. None lost data, but several were wrong answers, so this was not a hunt that found none.
The sections below say what each reviewer tried, and did not reach.

| id | what was wrong |
| --- | --- |
| [api-backlog-keeps-every-member-out](../bugs/api-backlog-keeps-every-member-out.md) | A backlog that other authorities had ordered kept every member's requests out. |
| [api-busy-league-pushes-out-slow-answers](../bugs/api-busy-league-pushes-out-slow-answers.md) | A league that keeps calling can have a long response to a slow reader cut off. It was left open, and fixed later. |
| [api-line-for-one-ledger-holds-up-the-other](../bugs/api-line-for-one-ledger-holds-up-the-other.md) | Calls in line for a ledger that was down took the room of calls for the other. |
| [api-requests-crowd-out-batches](../bugs/api-requests-crowd-out-batches.md) | A league's reservation requests could keep other members' obligations unacknowledged for minutes. |
| [api-unread-answers-push-out-longer-ones](../bugs/api-unread-answers-push-out-longer-ones.md) | A league's unread responses had every longer response to another member cut off. |
| [core-capped-leg-holds-no-cover](../bugs/core-capped-leg-holds-no-cover.md) | Figures beyond any supply cost a cycle a fourth attempt. |
| [core-long-queue-delays-the-lock](../bugs/core-long-queue-delays-the-lock.md) | A league's blocked reservations could keep the next cycle waiting for minutes. |
| [edge-cutoff-from-before-a-sync](../bugs/edge-cutoff-from-before-a-sync.md) | An authority could give a committed cycle the cut-off of an older schedule. |
| [edge-enacted-motion-called-refused](../bugs/edge-enacted-motion-called-refused.md) | `--wait` said no to a motion that was enacted. |
| [edge-feed-of-a-stuck-shard](../bugs/edge-feed-of-a-stuck-shard.md) | A read of exceptions could stop a process whose shard was behind its council. |
| [edge-funding-released-hold](../bugs/edge-funding-released-hold.md) | Funding could leave out a sale for a hold that had been released cycles before. |
| [edge-newcomer-without-an-answer](../bugs/edge-newcomer-without-an-answer.md) | An outage was reported to a new member as its own mistake. |
| [edge-page-cut-short-by-a-sync](../bugs/edge-page-cut-short-by-a-sync.md) | A page of outcomes could end sooner than the same page at every other authority. |
| [edge-reservations-during-netting](../bugs/edge-reservations-during-netting.md) | Reservations could not be listed while the council netted behind an amendment. |
| [edge-sign-without-an-answer](../bugs/edge-sign-without-an-answer.md) | In an outage, a good signature was called false. |
| [edge-wait-without-a-verdict](../bugs/edge-wait-without-a-verdict.md) | `--wait` still said no to motions that were enacted. |
| [log-lone-lock-doubles-the-wait](../bugs/log-lone-lock-doubles-the-wait.md) | One locked node can hold up a bare quorum for minutes. **This one is open.** |
| [log-proposer-only-seems-absent](../bugs/log-proposer-only-seems-absent.md) | The wait for a proposer that seemed absent hardly grew. |
| [log-rounds-begin-apart](../bugs/log-rounds-begin-apart.md) | A Byzantine proposer could make nodes begin the next round far apart. |
| [ops-retired-key-at-workers](../bugs/ops-retired-key-at-workers.md) | The runbook left a retired key on every worker's host. |
| [ops-status-ignores-a-node-that-catches-up](../bugs/ops-status-ignores-a-node-that-catches-up.md) | `status` exited with 0 while an authority said that it lacked history. |
| [ops-status-spoilt-by-a-liar](../bugs/ops-status-spoilt-by-a-liar.md) | A Byzantine node could make `status --json` fail, or have its figures taken for the group's. |
| [ops-units-leave-a-killed-node-down](../bugs/ops-units-leave-a-killed-node-down.md) | systemd would not restart a node after SIGTERM, SIGHUP or SIGPIPE. |
| [peers-retired-word-for-a-moment](../bugs/peers-retired-word-for-a-moment.md) | A node could decide something for good on a retired key's word, just before it forgot that word. |
| [sdk-funding-misses-a-reservation](../bugs/sdk-funding-misses-a-reservation.md) | Funding could count as free what the member had just pledged. |
| [sdk-funding-misses-a-transfer](../bugs/sdk-funding-misses-a-transfer.md) | `korvane funding` could count on what `korvane transfer` had just paid away. |
| [sdk-overtaken-release-still-alive](../bugs/sdk-overtaken-release-still-alive.md) | A release that was called "not changed" could take effect, or had. |
| [sdk-renewal-undoes-permanence](../bugs/sdk-renewal-undoes-permanence.md) | Renewing a permanent proof could give one that expires. |

## Three open bugs, the audit and members' proofs

One reviewer tried again at [sync-thinnest-line](../bugs/sync-thinnest-line.md), [peers-liar-behind-cancelled-reply](../bugs/peers-liar-behind-cancelled-reply.md) and [sdk-free-object](../bugs/sdk-free-object.md).
All three are still open, and their files have the attempts. The first run of the model of resting peers had too many cases, and met its own time limit with half of them done.

The same reviewer read the audit, the audit logs' files, the export, and the making, renewing and checking of outcome proofs. This found [sdk-renewal-undoes-permanence](../bugs/sdk-renewal-undoes-permanence.md).

**Run, in a test that was not kept.** In 150 mixed histories, each of 29,815 obligations had a proof of just its terms and its ending, and 1,923 of those were of matched sides. No proof named another member.
All 164,707 proofs for other cycles were refused. Of 376,455 proofs with one bit changed, none showed anything false.

**Seen, and left.** A cycle that commits while a handover is being signed is only in the next one's accumulator, as PROTOCOL.md says. `korvane renew` says whether a proof has become permanent.

**Not reached.** No new forgery of an export was run, and the divided audit was only read.

## The commands and the users' documents

The reviewer first [followed the runbook's last procedures](guide-and-runbook-after-the-fixes.md#the-last-procedures-at-8b4a074). Nothing was found wrong in a node.

This found [edge-newcomer-without-an-answer](../bugs/edge-newcomer-without-an-answer.md), [ops-units-leave-a-killed-node-down](../bugs/ops-units-leave-a-killed-node-down.md) and [ops-retired-key-at-workers](../bugs/ops-retired-key-at-workers.md).

**By test, on real processes.**

- 485 runs of `mint`, `burn`, `transfer`, `reserve`, `draw`, `release`, `match` and `hold`, and 40 of `mandate`, were killed, interrupted, timed out within 60 ms, or given output that could not be written. Each that may have saved something was repeated twice, as it had said.
  Balances, sides, holds and mandates were exactly those of one effect for each, and of none after exit code 4.
- A venue's files of 9,000 rows, and 14 motions, were sent with short timeouts and then repeated. Every row that was called acknowledged was saved, and each settled once. No motion was made twice.
- 40 statements were killed or interrupted. Each was there whole or not at all. A SIGKILL may leave a folder named `.partial-…` beside it.
- About 60 commands had odd amounts, dates, shapes, ids or CSV. Each was refused, or signed as it was typed. A reservation in one's own favour was drawn, and its statement added up.

**The folder that was locked after a kill.** SIGKILL takes time to end a process, which holds its lock until then. Just after `kill` had returned, the folder of `korvane up` was still locked in 77 of 79 tries, for up to 74 ms.
After a `wait` for that process it was locked in 1 of 79, for 0.1 ms, which fits a child that has been forked and has not yet run its program. With `wait` between them, eight restarts of eight were ready. Without it three of four were refused.
The refusal is true, and changes nothing, so the code is unchanged. systemd waits for a node's end before it starts it again.

**Read, with nothing else found.** The commands of members, issuers and operators, `tradefile`, `deploy`, `statement`, the judging in `status`, the console's server, the Node example, and the folders and processes of `localnet`.

**Not reached.** `demo`, `replay`, `check`, the console's page, and the faults and relays of `localnet`. The guide was left to its test, which passed. A first try to run that lacked the tag `long`, and built nothing.

## Power cuts in the stores, links that change, and a retired key's last word

One reviewer read the stores, the audit log, the transport's dialling and calls, the configuration, pace, the tally, the inbox, the registrar, the leases, and the log's driver, store and periods.

This found [peers-retired-word-for-a-moment](../bugs/peers-retired-word-for-a-moment.md), and nothing else. Two tests of [peers-retired-word](../bugs/peers-retired-word.md) were seen to fail with its fix undone, and the scheduler's registration now has a test.

**By test.** None of these exploratory tests is kept, and none failed on the real code.

- **A power cut before every sync.** A model of a disk kept what had been synced, and a random part of the other sectors, lengths and names. Each such image was opened and compared with what had been acknowledged.
  Runs also went on from an image, or after a failed sync, so cuts fell during recoveries too.
  - Two stores of blobs and an archive had about 12,400 cuts, amid puts, moves, checkpoints, merges and archived days. The audit log is records in such an archive, and was not run by itself.
  - The block store had about 14,500, amid appends, prunings, backfills, damaged blocks and clearings.
  - Five syncs were left out on purpose, one at a time, and each was caught within a second.
- **Dialling.** Over real connections and under the race detector, 2,100 random steps cut paths silently, restarted a node, changed its addresses or replaced its key.
  Messages stayed whole and in order, none came twice, and every healed path was linked again. In 469 handovers no retired key was heard once `Lingers` was false, though 215 of them had a handler still running.
- **The inbox.** Four whole replicas took up to 89 instructions, some of them at each limit of length, in 113 schedules on a fake clock. Up to 59% of shares and replies were lost, replicas were cut off,
  and two authorities sent other claims, wrong items and wrong chunks. Every connected replica took them all, and no log held a false entry.
- **Byzantine rounds.** The harness of [log-lock-outlives-skipped-round](../bugs/log-lock-outlives-skipped-round.md) ran 1,143 new schedules of two to five heights, a third of them with a handover. None forked, stalled or broke a lock.
- **Pace.** In 3,000 random histories two dripping peers never made a fast line seem thin, or held a download beyond its limit.
- **The configuration.** 2,000 files with awkward characters in their settings, and as many lists of shards, were read back as they were written.

Five tests of test/faults about handovers passed on real processes with the fix, once each.

**Not reached.** Leases were only read. The power cuts at every sync were of the stores alone, and not of a whole node.

## The ledgers, the council's requests, governance and modifications against models

One reviewer read the ledgers, governance, the council's handling of requests, attempts and causes, most of intake's matching and limits, and the protocol's changes and schedule.
The models below follow PROTOCOL.md and GOVERNANCE.md, but were written after that reading. Every state machine was restored from its snapshot before each block. The tests were not kept, since they need lower limits than the program's.

Measuring the wait for blocked reservations found [core-long-queue-delays-the-lock](../bugs/core-long-queue-delays-the-lock.md). No lost data and no wrong answer was found.

| what was run | result |
| --- | --- |
| About 4,000 histories of mints, burns, transfers, reservations, draws and releases among locks, cover, deadlines and late receipts. They reused ids, replayed rows, used former keys and filled the ledgers' queues. Motions replaced keys, admitted, suspended, delisted, halted and released. The model judged every answer, receipt and stage, past positions, statements' balances, and the order of what waits. | passed |
| Two bugs planted in the council's queue | The model found them in the 8th and the 67th history. |
| About 320 histories of motions with up to four changes, among them several keys of members and operators. They had repairs, changes of the cycle's length, cuts of several cycles, lapses at the boundaries, leftovers, full lists and replayed ballots. | passed |
| 600 histories of modifications with versions, the member's limit and the total, shapes, former keys, and several keys replaced by one motion. Each trade's outcome was held against its holds, and each had a conflict in a random set of terms. | passed |
| A flood of reservation requests on real processes, with calls that resubmit less often | It made no clear difference, since the cores went to checking signatures. The change was not kept. |

Three runs failed through faults of the models. One put a trade that was too small for its shape past the check that refuses it. One allowed 100 round trips for a backlog of 101 cycles.
One did not notice a reservation that was dropped in the block of a deadline.

By reading, a forgotten record is only archived, and the records of used ids are never archived. A motion cannot replace more than one seat.

**Not reached.** Netting and its search were not read again. The models had no lying ledger, no amounts near 2^63, and no quotas, venues or handovers. What an urgent mark does to netting was left to [the earlier oracle](fifth-hunt.md#netting-and-the-council-against-an-oracle).

## The SDK and funding

One reviewer read all of the SDK, and the nodes' side of its reads, for answers that two liars and a lagging node could make false.
This found [edge-funding-released-hold](../bugs/edge-funding-released-hold.md) and [edge-reservations-during-netting](../bugs/edge-reservations-during-netting.md).

**Run, in tests that were not kept.**

- Funding on real processes, in four runs of six halts that passed a midnight. In each halt 24 members with empty accounts made plain, dated, shaped, matched and venues' trades, held, released and cancelled them, and changed mandates, while counterparties were suspended.
  Each deposited exactly `short`. In 576 such reads and about 4,300 outcomes, of which about 360 were over a mandate or a dated limit, nobody was ever short. No node lied.
- Fake nodes with as many random liars as may be, random lags, lost answers and broken streams. All 1,418 reads of positions, 5,701 verdicts and 828 pages of feeds were true, in order, and no older than what the handle had returned.
- Fourteen kinds of call while netting was held back behind an amendment. A first draft failed because its own motion was malformed.

**Seen, and left.** A reservation's result has no version, as PROTOCOL.md says. So beside one lying replica and one that lags, a funding read just after it can still count the pledged funds as free.

**Not reached.** Handovers were only read again, and were in no random run. Nor were liars at the writes, the statuses or the lists.

## What one node answers while it is disturbed

One reviewer read all the product code of internal/server and api, for answers that could be wrong after a restart, a state sync or a shard's move, and for anything that is acknowledged before it is durable.

This found [edge-feed-of-a-stuck-shard](../bugs/edge-feed-of-a-stuck-shard.md), which stopped a process and gave no wrong answer.

**By test, on real processes, in a test that was not kept.** Every council process, worker and replica was asked by itself, without pause and throughout the faults. Each answer that holds for good was compared with the first that any process gave to the same question.
That covered feeds, exceptions, unsettled obligations, last batches, ended statuses, rows' proofs, cycles, ended reservations, shortfalls, timelines, audit logs' heads, balances, movements, finality, verdicts and positions.
In spells without business, so were open statuses, sides, open amounts, overruns, lists of reservations, motions, the overview and the exposure. No process was allowed to call an obligation unknown once it had settled that obligation's cycle.

| runs | faults | comparisons, without those of single statuses | differences |
| --- | --- | --- | --- |
| Five of the story of `TestManyDaysWithEveryFeature`, with no worker, one or two | That story's own. Also single processes killed, wiped or paused, council processes that became standbys, and in one run archive folders that went away. | about 480,000 | none |
| Three under load, with cycles of a second and short logs | Partitions of up to 15 s, thin links, listings, pauses, wiped processes, standbys and moves. Some calls were cancelled within 4 ms. The logs show 23 rebuilds from peers' checkpoints. | about 75,000 | none |

Two more runs under load ended early by their own mistake, since they narrowed a link that had no cap. The first draft of the bug's test failed because its ISIN had no check digit.

**By reading only.** A tally that is used again after a state sync within one cycle, the order of storing and vouching, a worker's lease while its council process restarts, and the API's queues and limiters.

**Not reached.** No node lied in these runs. No cycle was long enough for a second stretch or a full page, and no holder was kept behind its council on purpose.

## Exports, the divided audit, statements and workloads

One reviewer attacked the fix of [sdk-renewal-undoes-permanence](../bugs/sdk-renewal-undoes-permanence.md), and mended a case that it had made worse. Nothing else was found.

None of these tests was kept.

| run | what came of it |
| --- | --- |
| On real processes under a messy workload: six handovers, pruned logs, six wiped nodes and a kill of all. Meanwhile 53 exports into one folder, from the first genesis, of which 21 were ended by a signal at a random moment. | The folder passed its audit after each, and a divided one 14 times. One export and two statements exited with 4, for no answer. The two whose messages were kept could reach no node of a ledger, as when all are killed. |
| In that run, 159 statements in all formats, of which 33 were ended by a signal | 112 repeats had the same bytes, and 234 openings and closings matched. |
| In that run, each node was asked alone for balances, movements, times, outcomes and signed heads, since one wrong answer would be enough beside liars | 41,890 repeated answers were equal. No member was given a signed head or an audit log. |
| Three cycles' statements in all formats, 14 times over by new clients, beside two authorities and a replica of each ledger that lied about every part of them | The bytes were equal, and had no lie. |
| Statements before and after their days were archived, with workers, and with as many nodes down as may be | 296 files were equal, and the export passed. |
| 600 exports of files from different moments of two histories that fork, some of them damaged, missing or misnamed | The divided audit gave the same report as the undivided each time. 209 passed, and the others had 17 kinds of finding. |
| 1,238 generated workloads at the bounds of every option | Each was the same on one core and on three, and after loading. The check passed the model's record of all 1,105 that were played, and judged 3,315 spoiled ones alike whole and in shares. |
| A workload with CRLF, every field quoted, further columns and keys, odd names and ids, and faults | The replay and the check passed, and Python's reader took the record. |

Two drafts failed by their own faults. One waited for lies from authorities that its clients never asked, though its statements and its three exports beside the liars were sound. The other proposed a motion that had lapsed by the nodes' shifted clocks.

**Seen, and left.**

- A workload's reader takes CRLF inside a quoted field as LF. The format allows no control character in a trade id, and such a row is refused either way.
- By reading, a shard's report from an older export can be told from the right one only where that shard's file is there too. Otherwise it counts just as the older file would, which fails if it lacks a cut that was netted.
- By reading, a damaged shard's report has no header. If only that header has the handovers that retire another file's signers, the undivided audit names those signers and the divided one the damage. Both fail the export.

**Not reached.** Handovers and archived days were not in one run. No power was cut, and no audit log was long enough to be vouched for on its way. The replay's drivers, venues and sides were not read.
## Governance as operators and members meet it

This found [edge-enacted-motion-called-refused](../bugs/edge-enacted-motion-called-refused.md) and [edge-sign-without-an-answer](../bugs/edge-sign-without-an-answer.md). Nothing was found wrong in a node.

**By hand, on 15 real processes.** Members kept the first genesis throughout. For most of the run, two authorities and one replica of each ledger were paused or killed.

- A new member, security, venue and key were used at once in trades, sides, mandates, reservations, statements and proofs.
- In a halt, members submitted, cancelled, held, paid and pledged. A suspension with a release, a reinstatement and a new cycle length followed, and then the resumption. Each trade ended as GOVERNANCE.md says.
- With both ledgers stalled, motions replaced a member's and a venue's key, admitted a member, released a reservation and delisted a security. A transfer that was repeated under the new key moved nothing again.
- An authority and a replica were replaced in a halt. `may-destroy key` said yes only after the handover, and never for the newcomer. `may-destroy disk` said not yet while too few others answered.
- `status` gave 0, 7 with no signer to spare, and 3 when halted, late or stalled.

**Read.** The governance state machine, the SDK's amendments, roster and operator, the judging in `status` and `may-destroy`, and each command's use of the configuration version.

**Not reached.** No Byzantine node, worker, wrong clock, stuck handover or overload was run.

**Failed runs.** One script named the wrong folders and put two nodes in one motion, which was rightly refused. One draft of a test did not compile. The others were the new tests before their fixes.

## Leases, and the power of single processes

One reviewer [tried to break the last fix](../bugs/peers-retired-word-for-a-moment.md#the-attempt-to-break-it), and then ran what had only been read. Nothing was found, and no code has changed.

**By test, on real processes.** The exploratory test is not kept. Every process of every authority had a disk of its own, which kept no more than POSIX promises. In the kept tests a worker shares the disk of its council process.
Authorities had no worker, one or two, with and without a standby. Trades and sides were sent throughout. Every process of a signer, at six of the authorities, was asked directly for what that signer had just acknowledged.

- Two runs had 127 pauses of 1.2 to 4.2 s, 54 kills, 46 partitions and 40 jumps of the clock by up to an hour, with up to five authorities hurt at once. One of them also had 18 handovers.
  They had 247 power cuts of a single process, of which 169 fell in a sync that was picked at random and held up. About a third of the cuts were followed by another during the recovery.
- A third run had two authorities down, so that no signer could hide a loss. It had 88 cuts, of all council processes, all workers, both, or a random half.
- None of 76,000 answers called unknown what its authority had signed, and no authority's last batch went back. Nobody had evidence of contradictory signatures, and the audits passed, with at least the 4,394 acknowledged trades.
  Eleven processes exited with 1 before they could be killed. Each reason that was read was the disk's failure. Two reasons of the first run were not kept.
- One run failed on purpose. With a worker's trust never running out, and no wait for the log before `UNKNOWN`, it found a false `UNKNOWN` within a minute.

`TestWhatWasAcknowledgedOutlivesBlackOuts` passed on the strict disk with one worker each, through 42 cuts that met 17 of its 18 kinds of trapped sync.

**By reading.** An old holder may go on signing until it hears of a move. It signs only what its shard has derived from the log, or batches that it has stored, so two holders cannot contradict each other.

**Not reached.** The syncs were sampled, and not each was cut in turn. The runs with separate disks had one shard. No worker was cut off from its own council process while both ran, and no host's monotonic clock was stopped.

## Parts of one authority at different heights

One reviewer attacked the fix of [edge-feed-of-a-stuck-shard](../bugs/edge-feed-of-a-stuck-shard.md), and looked for other places where one moment's configuration version or roster is used with another moment's data.

This found [edge-cutoff-from-before-a-sync](../bugs/edge-cutoff-from-before-a-sync.md), and nothing that stops a process.

**By test, on real processes, in a test that was not kept.** A build was used whose state machines could each be held. For two to four cycles at a time, one authority's shards were held, another's council, and one replica of each ledger.
Every cut added a member, a security and a venue, which then traded, fell short, pledged and gave mandates. Every process was asked by itself throughout, also by the newcomers, for every kind of read but the audit logs' contents, routes, handovers and evidence. It was also sent retries of rows and requests.

| workers | rule of exclusion | further faults | amendments | comparisons, without those of single statuses |
| --- | --- | --- | --- | --- |
| one | `member` | none | 21 | about 61,000 |
| two | the default | a held process was killed, and sometimes wiped | 24 | about 54,000 |
| none | `member` | the same, with three rebuilds from peers' checkpoints | 24 | about 77,000 |

No process stopped, and no answer that holds for good differed. The first run failed by its own mistake, since it took the last batch for fixed while it sent retries.
In a fourth run the check of a shortfall's names was taken out of `GetStatus` on purpose, and a worker panicked within 40 s.

**By reading.** The indexes into members, securities, venues and rosters, and the panics beside them, in internal/server, intake, the council's tally and outlook, and the protocol. Also what the SDK indexes by a node's word in its submissions, statuses, lists, pages and proofs.

**Seen, and left.** An authority whose shard is behind its council gives an open trade's holds, and a mandate's open amounts, with only what that shard has. An authority that lags as a whole may give as little, and such answers are not promised to be the latest.

**Not reached.** No node lied in these runs, and none had a handover or an archived day. The panics of netting and of the ledgers' books were not read again.
## The documents as promises

One reviewer held PROMISES, PROTOCOL, ARCHITECTURE, WORKERS, AUDIT, STATEMENTS, SIZING and the README against the code. No bug was found in the code, and none of it has changed.

**By script.** Every test that those documents name exists, and so does every link and heading, and each flag that is shown beside a command. The 72 reasons are those of PROTOCOL.md. Every call and topic has a row in the table of costs, and every promise has a row of tests.
`deadcode` finds nothing that neither the program nor a test reaches. No logic in the program was doubled since bfd13bc, by a search for runs of six lines.

**By reading.** The named limits and most of the timeouts were compared with their constants. So were the encodings and the orders of checks of members' rows, motions, steps and receipts,
the shard's answers and totals, the council's attempts and requests, the ledgers' quotas and queues, the API's limiters, and the statements' codes.

| what a document said | what is true, and is now said |
| --- | --- |
| Of sides that a Byzantine authority has copied, only one that completes a pair is not counted as a retry. | So is one that is left unmatched, since 30da83fb. The warning had outlived its bug. |
| A member may have 32 statement calls at once. | It may have 8, since a call counts as 4 rows. The cost is lower than was stated, and a further call gets `RETRY_LATER`. |
| An origin's storage quota is 64 MB. | Each worker has at least 16 MB, so an authority with over four workers has more in all. No process has more than was stated. |
| A statement's `cause` is `root` or `knock-on`. | It may also name who holds the trade. |
| PROTOCOL.md gave a motion up to 256 changes of any kind, and a claim of kind 5 a count of 0. It left `first_cycle` out of `BAD_MODIFICATION`. | A motion replaces one node at most, and that count is the entry's stream. |

**Promises that are narrower than at bfd13bc.** Each is the cost of a fix. A former key's retry of a row that saved nothing loses its old answer (G2, G3, [intake-3](../bugs/intake-3.md)).
Members and venues now share totals, of which each is sure only of its portion (P6, L2, [known-2](../bugs/known-2.md), [sync-3](../bugs/sync-3.md)), and the default limits are lower.
No entry was added to "Not promised".

**Not reached.** Measured figures were not measured again, and the named tests were not read. Of netting, the transport, consensus and the audit, little but the constants was read, and of the SDK only its window and its feed.

## The SDK beside liars, at writes, statuses and lists

A second reviewer tried to break the two fixes of "The SDK and funding", and could not. What that section saw and left breaks B3, and is now fixed as [sdk-funding-misses-a-reservation](../bugs/sdk-funding-misses-a-reservation.md).

**Run, in a test that was not kept.** In 900 worlds of fake nodes, up to two authorities and one replica had been replaced, and new clients began from the genesis. The retired nodes and as many others as may be Byzantine told one random lie,
refused the call, or were silent. Honest nodes were late, failed now and then, or lagged in their statuses. All 20,162 answers to 23 kinds of call were true, and 3,062 of them were to obligations, cancellations, transactions and reservations.
Of 538 writes that a deadline cut short, none that an honest node had received was called unsent. With one liar more than the budget in each group, the test failed at once, as it should.

Three earlier runs failed through faults of the fakes. In the first they confirmed any side with a known reference. In the first two they listed one at a place that does not fit its parties.
In the third they signed acknowledgements with retired keys, which the SDK rightly never took. Its seeds passed once they did not.

**Seen, and left.** Beside liars, a list of reservations or a plain read of positions can be from just before a reservation that has been answered. The promises allow that lag, and the bug's file has the cases.

**Not reached.** Mandates, ballots and modifications were not written in the random run, and no handover happened during one of its calls.

## Every command's exit code, and `status` beside liars

This found [edge-wait-without-a-verdict](../bugs/edge-wait-without-a-verdict.md), [ops-status-ignores-a-node-that-catches-up](../bugs/ops-status-ignores-a-node-that-catches-up.md) and [ops-status-spoilt-by-a-liar](../bugs/ops-status-spoilt-by-a-liar.md).

**On real processes, in a test that was not kept.** 52 forms of the commands of members, issuers and operators ran in each situation below but the last. In the outages they ran as a caller of the genesis and as a newcomer. Three situations also had a member with a new key.
After each fault, a write that had exited with 4 was looked for, except for mandates and `release-hold`, and none had been saved. Each command that had exited with 5 or 130 was repeated, and then gave its usual answer.

| situation | writes | reads | `sign`, `countersign` |
| --- | --- | --- | --- |
| All nodes down | 4 | 4 | 0, or 4 for a name or key that came by a motion |
| Three authorities and two replicas of each ledger down, or all but two and one silent | 5 once sent, and otherwise 4 | the answer, or 4 | 0, or 4 for such a name or key |
| All links between nodes cut, so that a write is taken and not answered | 5 | the answer, or 4 | 0 |
| Ctrl-C, before sending and after | 130 | 130 | 0 or 130 |
| A newcomer, a new key, or a genesis from before five handovers | 0 | 0 | 0 |
| A suspended member | 3 for new business | 0 | 0 |
| A replaced key | 5 once sent, and otherwise 3; an operator's motions get 1 | 3, or 1 for an operator's motions | 0, and the row is refused later |
| A date from before the network began | 3 | 0, or 3 from `prove` | 0 |
| A forgotten date, for the 12 commands that name a trade or a side | 6 | 0, or 6 from `prove` | 0 |

`verify` needed no node. `may-destroy` says "not yet" with 3 when no node answers, and `evidence` exits with 0 if any does, as their help says.
`status` said `LATE` in the healthy runs, in which 60 commands at once shared four cores with two networks whose cycles were a second long. Alone, it said `SETTLING`.

**`status`.** In 100,000 reports on a network that was well, late, halted, overloaded, ahead, without a shard or with wrong clocks, as many nodes as may lie gave random and extreme answers. After the fixes, they never changed the state, a cycle's number or the cut-off.
The existing tests of lost workers, wrong clocks, missing archives and a stuck handover passed with the fixes, once each.

Two drafts failed by their own faults. One split members' names at their spaces. One waited for the authorities to archive history in a network without trades.

**Not reached.** The commands that need no network or that run one, a venue as the caller, and a real Byzantine process beside `status`.

## Kinds of mistake, across all packages

No bug was found. The client, the commands, the protocol and the nodes were searched for one kind of mistake at a time. Analyzers gave the leads. Most were judged from their own line, and the doubtful ones by reading the code around them.

| kind | by reading | by test |
| --- | --- | --- |
| What is written and cannot be read back | The decoders' bounds, narrowing conversions outside netting, and counters of 32 bits or fewer. The nearest limit is that of one message between nodes, which holds about 6,000 handovers. | A check that no item is shorter than its list's stated minimum held in the simulator and in nine packages' short tests. 1,100 handovers came back from a genesis file, and 3,000 amendments with 30,000 securities from their encoding in a snapshot. |
| Growth without bound | Every map or list in a field that is added to and never cut. Those that last go by member, node, state machine or handover. | Real processes settled 800 daily cycles without trades. One node of each group was then rebuilt with its archive, all were restarted, and the audit passed. |
| Ignored errors | Those in the stores, the replica, the servers, the state machines and the audit, and every error that is turned into nil. | |
| The order of a map, and floating point | Every loop over a map in the state machines sorts its result, or feeds nothing that is agreed. Neither they nor the protocol use floating point. | |
| Reused buffers | Those of intake, the council's lots, the index's blocks, the signature memo and the links. | |
| The calendar and time zones | Dates are only ever moved through the calendar, in UTC. | Seeds with dates ran over the midnights that end 31 December, and 28 and 29 February 2028. The two fault tests of forgotten dates and of dated trades ran over the new year at UTC+14, and over the leap day at UTC−12. The short tests of the SDK and the tools passed at UTC+14, and those of the commands at UTC−12. |

Reading amendments back takes time that grows with their square: 0.3 s for 1,000 of ten securities each, and 7.8 s for 3,000 on a crowded machine. A restart pays that, and so does a command that has to learn them all. It breaks no promise.

**Failed runs.** The first run over 800 days gave up after the usual two minutes, at cycle 409. Its log shows a steady three cycles a second to the end, with no warning. The run in the table had no workers, and six minutes.
Two runs of seeds were stopped, with no output, by a limit of 90 s on shared cores. Without the seeds of handovers they passed in 147 s and 31 s. Two drafts did not build, and one selected no test.

**Not reached.** Conversions and reused buffers inside netting and its search, years of history with trades in it, and hundreds of handovers between real processes.
## Changes between two reads of one call

One reviewer attacked the fix of [edge-cutoff-from-before-a-sync](../bugs/edge-cutoff-from-before-a-sync.md), and mended a case that it had opened.
The same reviewer went through the calls that members, operators, peers and workers can make, and asked what a block, a state sync, a repair, a handover or a new retention cut-off does between any two of a call's reads.

This found [edge-page-cut-short-by-a-sync](../bugs/edge-page-cut-short-by-a-sync.md).

| calls | what they read, in order | why a change in between does no harm |
| --- | --- | --- |
| `GetCycle`, `GetReservation` | one view of the council, the schedule, the certificates' records | A closed cycle keeps its cut-off, and a certificate is proved only as the item of its instruction. |
| `ListReservations`, `GetExposure`, `GetMotions`, `GetAmendments`, `CastBallot`, `GetOverview`, `GetSides`, `ListSides`, `GetLastBatch`, `WatchVerdicts` | at most a version for checking names, then one view for each answer | Numbers of names never change. |
| `Reserve`, `PlaceOrders`, `SubmitMandates`, `Submit` | a version for the signatures, a wait for the log, then the answer | The state machine's keys are held against that version. A batch that a state sync skips is given up. |
| `GetStatus`, `FindObligation` | the last commit, the shard, a wait for the log if a row is unknown, the outcomes up to a commit, the shard's holds | An ending comes from the records of a cycle that was already committed. Whether a trade is forgotten is read in the view that misses it. |
| `GetOutcomes`, `GetUnsettled` | the last commit, the cut or the batch, the shard's version, then records | Records are written once, and later ones are passed over by their cycle or batch. The bug above was the exception. |
| the three proofs, `ListTimelines`, `ListShortfalls` | a status or the last commit, then the roster or the schedule, then records | The commit is read first, so all that follows is at least as late. A trade that is forgotten meanwhile gives `NOT_READY`. |
| `GetOverruns`, `GetMandates` | the shards' heights or the mandates, the tally, the chunks, the council | A commit in between is noticed, and the call is refused. A repair changes no sum. |
| `GetPositions` | a wait for the version, then one view | A version that a state sync has dropped gives `NOT_KEPT`. |
| the three calls for statements | the last cycle that is filed or timed, the ledger's version, then records | Those two marks are raised after their records are written, and a restore holds up the reader. |
| `SignTape`, `ReadTape` | a wait for the log, the head, then records | The head is raised after its record is written. |
| peers' and workers' calls for terms and outcomes | a height or the last commit, one view, then records | The reply is cut at that height, or is of a cycle that was already committed. |
| their calls for blocks, blobs, items, checkpoints and handovers | records or an open file; for a worker, blocks and then handovers | What does not match its hash or its signatures is refused, and a worker gets the keys with the blocks that need them. |

**By test, in a test that was not kept.** Twelve random histories had plain and dated trades, holds, cancellations, cuts without commits and changes of the cycle's length.
The records were moved from one moment to a later one after each read in turn, for about 49,000 pages of all three kinds, 19,000 queries of the council's outcomes and 61,000 statements.
Before the fix 173 pages were cut short, each with true rows. Afterwards no answer differed, and no index that such a read had left behind gave another page. A first draft failed because its trades had stale dates.

The rest of the table is by reading.

**Seen, and left.** An open trade's holds can be of a later moment than its state, and a mandate's open amounts of a later one than its limits. Each part was true during the call, and neither answer is promised to last.

**Repairs and retention, in a second reviewer's test that was not kept.** Eleven random histories had plain and dated trades, cancellations, 24 repairs of the schedule and 48 new retention cut-offs.
Each of those was placed after each read in turn. Every case ran twice: once reading on, and once cut short and begun again with the same cache, as when a day is archived.
That made about 42,000 pages, 1,200 row and outcome proofs, 450 queries for a status and 950 statements. Each was the answer of a node that was level, or was refused as early. No index that was left behind gave another page.
The test failed, as it should, on a planted bug that let a later cancellation count. `TestReadersNeverMissARecordOnItsWayToDisk` already archives days on a real disk under its readers.

**Not reached.** Both tests moved whole blocks, kept their records in memory and had no handover. They called the functions that read records, so the handlers around those were only read. No change was placed in a gap on real processes.

## Floods of requests, forgotten records on a disk, and small books

One reviewer tried to break [core-long-queue-delays-the-lock](../bugs/core-long-queue-delays-the-lock.md#the-attempt-to-break-it), and could not. Measuring the lateness that it left found [api-requests-crowd-out-batches](../bugs/api-requests-crowd-out-batches.md).

| what was run, in tests that were not kept | result |
| --- | --- |
| 98 histories of 45 long cycles, with dates, sides, holds, cancellations, backlogs and changes of `fail_days`. Each state machine had a real archive, which dropped its days' indexes and was reopened or wiped at random, beside a twin with all its records in memory. Every acknowledged row was sent again in each cycle until it was forgotten, and now and then after that. | The twins agreed. No answer or ending changed, nothing was forgotten early or came back, and no block needed an archived record. |
| 102,000 books of up to ten obligations with amounts of up to 2^63-1, whole and peeled, half of them with urgent marks. Legs, reasons and due exchanges were checked in big integers, and the bound on value against every subset. | passed |

A draft of the first failed, because it set `trade_days` to 0.

**Suspected, and not a bug.** A trade that settles long before its distant last day is remembered after that cycle's outcomes are archived. In these histories its status was then read from cold storage, against D4 and Z2.
But they asked `Council.Status`, which only the simulator and tests call. It is not told whether a trade is dated, so for one without a trail it reads the first cycle's outcomes.
A node knows from the shard's copy that the trade is dated. It reads only the trail (`followTrails`), which is never archived, and a trade without one settled in its first cycle.

A second reviewer showed this on real processes, with `TestTradesThatSettledLongBeforeTheirLastDayNeedNoArchiveFolder`. Every authority starts without its archive folder. Signed, shaped and matched trades that settled eight or nine days before
then get their statuses, retries, cancellations and a hold. Funding is read, and the next cycle settles and has its feed. The test passed five times of five, once with workers, and no product code was changed.
It fails with `NOT_READY` when the node is made to read dated statuses from the cycles' outcomes. Its first draft failed with `BAD_PASS`, because it kept a handle from before the clocks were moved. Venues' trades and a slow folder were not run.

**Not reached.** The moving of blobs to the archive folder was only read. The histories had no venues, shapes or new keys.

## Venues' and set-up commands' exit codes

The attempt to break three fixes of `status` and `--wait` found two more faults, which are in [ops-status-spoilt-by-a-liar](../bugs/ops-status-spoilt-by-a-liar.md#the-attempt-to-break-it).
The first form of their fix failed test/layout, because it assigned two values on one line.

On real processes, a venue ran 16 commands without a mandate and with every node down. It ran two before its admission, and submitted, awaited and proved a trade once it had mandates.
The set-up commands were given about 35 wrong flags, files and folders. No exit code misled.
Some wrong values, such as `keygen --as authority/9`, get 1 rather than 2. `keygen` takes a name with a control character, which by reading no genesis or motion then accepts.

**Not reached.** `join` and `consent` beyond their usage, a suspended venue, and a real Byzantine process beside `status`.

## Liars at mandates, ballots and holds, and handovers amid a call

A third reviewer tried to break [sdk-funding-misses-a-reservation](../bugs/sdk-funding-misses-a-reservation.md#the-attempt-to-break-it), and could not. What it had left is fixed as [sdk-funding-misses-a-transfer](../bugs/sdk-funding-misses-a-transfer.md).

**Run, in a test that was not kept.** In 551 worlds of fake nodes, up to three authorities and two replicas had been replaced. They and as many others as may be Byzantine lied at random, alike or each for itself, refused or were silent, and honest nodes lagged.
New clients gave, set and revoked mandates, cast ballots, held a trade whose status lagged, caught up, and awaited a version. In 1,720 of the 3,723 calls the handovers became known only as the first answers came.
Every answer to a write was true, each hold was saved once, and no call took two seconds. With one liar more than the budget, the test failed at once, as it should.

Two waits for a version ended too early, and failed their run. In both, two retired replicas and a Byzantine one made a quorum for a client that began from the genesis, and no honest replica had reported the version.
For a reader who has not heard of the handovers that is three faults in one ledger, and beyond the budget.
A first run failed through a fault of the fakes, which went on signing with the third retired authority's key. Holds were left out of such worlds afterwards.

**Not reached.** The fakes' answers to mandates and ballots were set, so no second desk wrote at the same time.

## Two desks at once

**Found.** [sdk-overtaken-release-still-alive](../bugs/sdk-overtaken-release-still-alive.md): a repeated release was called "not changed" while its first try could still be saved, or had been.

**Run, in a test that was not kept.** In 60 worlds of fake nodes with one shared log, two clients of one member gave and revoked mandates, and held and released one trade, at the same time.
Five authorities lagged at random. Two lied, and what they had seen was ordered later. Each client cut a call short, and then made another, 720 times for mandates and as often for holds.
Every mandate that was reported had come into force, and had taken the number of all that were signed before the call. No repeated modification undid a later one, or left an earlier try alive. Of those, 196 were overtaken.
With the SDK from before the fix, 24 of the 60 worlds failed, all on holds.

**By reading only.** A side's withdrawal, a cancellation, a request to cancel and a ballot sign no number that another desk can take, and a second desk's are the same in effect. Nothing was found in them.

**Seen, and left.** If a proposal gets no answer and no honest authority has it, `motion approve` says `UNKNOWN_MOTION`. A liar can still open that motion later, beside a second one. It then has only its mover's approval.

**Not reached.** Two desks against real processes, beyond the command's script for holds, and a member's key being replaced between two tries.

## Panics and extreme amounts in netting, the council and the books

One reviewer looked for books and receipts that would stop or split the authorities, and found none. One that delays a cycle is [core-capped-leg-holds-no-cover](../bugs/core-capped-leg-holds-no-cover.md).

**By reading.**

| what could go wrong | why it does not |
| --- | --- |
| Netting's panics on an invalid obligation, an unknown rule or too many obligations | Intake checks the terms, and the rule is one of two constants. The counts are about 2^29 and 2^31. |
| Its panics on negative funds, an account that is still short, or an asset that does not sum to zero | A receipt's balances cannot be negative, and the council's figures stop at zero and at 2^63-1. Sums have 128 bits. |
| Narrow fields | A row whose terms do not fit is stored wide. Positions are within those counts. |
| Reused buffers | No tally, fitting or solver outlives its cycle. The one pool, of a statement's sums, is cleared before it is returned. |
| Cores and the order of maps | Only the search's piles follow the cores, and they are merged by age. What comes out of a map is sorted or summed. |
| The council's panics on a second certificate or a broken invariant | A false result can end only a request or a reservation of that ledger, and only once. |
| The books' panics on an overdraft or on a commit without a lock | Every debit is held first, and the supply bounds every credit. Only the ledger's own false receipt brings such a commit. |

**By test.** None of these tests was kept.

| what was run | result |
| --- | --- |
| 5,099 random books, from under ten obligations to 560,000, through every way of fitting. Amounts were near each field's limit and near 2^63, and funds went beyond any supply. Each was fitted on 2, 3 or 16 cores, and again on one from other lists. Another 18 large ones ran under the race detector. | No panic, fallback or difference |
| 1,798 histories of 150 steps, in which neither ledger, one or both gave random receipts and closing balances, with a restore before every block. They had amounts near 2^63, reservations, releases, halts, suspensions and deadlines. Each honest ledger was checked in big integers. | passed |
| Four cycles of 24,000 huge obligations and up to 38,000 legs, with supplies near 2^63 | The one with a false receipt showed the bug above. All passed after its fix. |
| Books that are empty, wholly struck or of one obligation, under each rule | One case panicked, as follows. |

**Seen, and left.** An empty book panics if it is fitted `WithoutSearch`. An authority asks for that only at an attempt whose search has panicked before, and an empty book is never searched.

One draft did not build.

**Not reached.** The search's relaxation, dives and annealing were run, but not read. The histories had no dates or venues, and only small books. Nothing was run on real processes.
