# A fifth hunt

The whole system was divided among reviewers who had written none of it. The hunt began at 5d364da.

These are the bugs that it found, with those that came to light as its fixes were attacked and its tests were run. All are fixed. Those that begin with `ci` were in tests.
The sections below say what each reviewer tried, and did not reach.

| id | what was wrong |
| --- | --- |
| [api-full-call-in-json](../bugs/api-full-call-in-json.md) | A full call in JSON was refused if it spelt out every field. |
| [api-light-callers-keep-their-places](../bugs/api-light-callers-keep-their-places.md) | Of thousands of light callers, those who had gone ahead once always did. |
| [api-list-of-numbers-in-pieces](../bugs/api-list-of-numbers-in-pieces.md) | One message with a list of numbers in pieces took a core for a minute. |
| [audit-acknowledged-with-other-terms](../bugs/audit-acknowledged-with-other-terms.md) | A history passed in which one identity was acknowledged with two sets of terms. |
| [audit-amendments-differ-past-the-end](../bugs/audit-amendments-differ-past-the-end.md) | Past the council's end, shards and ledgers with different amendments passed. |
| [audit-certificate-not-followed](../bugs/audit-certificate-not-followed.md) | A history passed in which the council or a ledger did not do what a certificate said. |
| [audit-mandate-of-a-former-key](../bugs/audit-mandate-of-a-former-key.md) | A history passed in which a venue traded under a mandate that had ended with its key. |
| [audit-reservation-and-its-certificate](../bugs/audit-reservation-and-its-certificate.md) | A history passed in which a reservation was locked after its certificate, or had both verdicts. |
| [audit-transaction-applied-twice](../bugs/audit-transaction-applied-twice.md) | A history passed in which one signed mint was applied twice. |
| [check-leader-left-down](../bugs/check-leader-left-down.md) | The check failed a good record in which a former leader stayed down. |
| [check-read-out-of-order](../bugs/check-read-out-of-order.md) | The check passed a read that no order of the events allows. |
| [check-refused-retry](../bugs/check-refused-retry.md) | The check passed the refusal of a retry of an applied event. |
| [check-release-of-no-reservation](../bugs/check-release-of-no-reservation.md) | The check failed a good record of a release that named a deposit. |
| [check-reservation-ended-twice](../bugs/check-reservation-ended-twice.md) | The check passed two applied draws of one reservation. |
| [ci-freed-ports](../bugs/ci-freed-ports.md) | More tests called a port that they had freed. |
| [ci-history-outgrows-a-thin-line](../bugs/ci-history-outgrows-a-thin-line.md) | A test's set-up took longer the more history there was. |
| [ci-one-deadline-for-many-calls](../bugs/ci-one-deadline-for-many-calls.md) | A test of the SDK ran out of time without hanging. |
| [core-blocked-behind-the-next-lock](../bugs/core-blocked-behind-the-next-lock.md) | A reservation that a commit left waiting went behind the next cycle's lock. |
| [core-blocked-out-of-order](../bugs/core-blocked-out-of-order.md) | Reservations that waited for a lock were tried out of order. |
| [core-late-deposit-misses-exchange](../bugs/core-late-deposit-misses-exchange.md) | A deposit before the cut-off did not count for an exchange by age. |
| [core-withdrawal-called-a-knock-on](../bugs/core-withdrawal-called-a-knock-on.md) | A member that had withdrawn what it needed was said not to be at fault. |
| [days-silent-restore](../bugs/days-silent-restore.md) | A standby that was stuck in its first restore did not say why. |
| [edge-funding-doubt-untold](../bugs/edge-funding-doubt-untold.md) | Funding gave an upper bound as if it were the shortfall. |
| [edge-low-amount-called-complete](../bugs/edge-low-amount-called-complete.md) | Beside two liars, the SDK could call an open amount complete that was too low. |
| [edge-open-amounts-in-a-long-halt](../bugs/edge-open-amounts-in-a-long-halt.md) | One member could hold up others' reads of open amounts at an authority without a shard. |
| [edge-open-amounts-memory](../bugs/edge-open-amounts-memory.md) | A count of open amounts could take eight times the memory that is promised. |
| [edge-open-amounts-without-a-shard](../bugs/edge-open-amounts-without-a-shard.md) | Open amounts could not be read while three authorities each lacked a shard. |
| [edge-reason-too-long](../bugs/edge-reason-too-long.md) | A sese.024 with the longest names was not valid. |
| [intake-bundle-mended-for-a-worker](../bugs/intake-bundle-mended-for-a-worker.md) | An authority with workers saved a bundle that the others called malformed. |
| [intake-long-name-copied-for-each-worker](../bugs/intake-long-name-copied-for-each-worker.md) | A bundle's venue name could fill a call, and went to every worker. |
| [intake-snapshot-read-loosely](../bugs/intake-snapshot-read-loosely.md) | A shard restored bytes that no shard would write. |
| [lab-up-after-a-destroyed-key](../bugs/lab-up-after-a-destroyed-key.md) | `korvane up` could not start once a retired key was destroyed. |
| [lab-up-in-another-folder](../bugs/lab-up-in-another-folder.md) | `korvane up` overwrote the files of a network that runs elsewhere. |
| [log-late-precommit-stops-height](../bugs/log-late-precommit-stops-height.md) | One Byzantine node could stop a group's log for good. |
| [log-lock-outlives-skipped-round](../bugs/log-lock-outlives-skipped-round.md) | A node kept an old lock for good, and a bare quorum decided nothing. |
| [log-lock-release-races-start](../bugs/log-lock-release-races-start.md) | Releasing a lock raced with CometBFT's start. |
| [ops-final-after-a-restart](../bugs/ops-final-after-a-restart.md) | A restored authority called a cycle final that a ledger had not applied. |
| [ops-genesis-overwritten](../bugs/ops-genesis-overwritten.md) | `genesis` and `roster --save` overwrote another network's genesis. |
| [ops-status-cycle-of-the-genesis](../bugs/ops-status-cycle-of-the-genesis.md) | `korvane status` judged lateness by the cycle of the genesis. |
| [peers-retired-word](../bugs/peers-retired-word.md) | A node still counted what a peer had said, after it had learnt of that peer's handover. |
| [peers-second-padder](../bugs/peers-second-padder.md) | The second of two peers that padded held a fetch twice as long as is promised. |
| [sdk-mandate-read-before-its-write](../bugs/sdk-mandate-read-before-its-write.md) | Beside two liars, a read could show the mandate that had just been replaced. |
| [sdk-retired-figures](../bugs/sdk-retired-figures.md) | A retired node's figure still counted after the SDK had learnt of its handover. |
| [sdk-token-of-a-wrong-clock](../bugs/sdk-token-of-a-wrong-clock.md) | A handle was still refused after its host's clock had been put right. |
| [sdk-watch-loses-seats](../bugs/sdk-watch-loses-seats.md) | A watch of verdicts stopped listening to a seat for good. |

## What earlier fixes had left

One reviewer searched the journal for what a fix or its second reader had left, apart from the audit, and held each against the promises.

This found [edge-open-amounts-without-a-shard](../bugs/edge-open-amounts-without-a-shard.md), [edge-low-amount-called-complete](../bugs/edge-low-amount-called-complete.md), [edge-funding-doubt-untold](../bugs/edge-funding-doubt-untold.md), [days-silent-restore](../bugs/days-silent-restore.md) and [api-light-callers-keep-their-places](../bugs/api-light-callers-keep-their-places.md).

The liars of test/byzantine had fallen behind the format of a request for a chunk. They took the wrong flag for the one that asks for a hash, and two of their own requests no longer parsed. They now use the present format.

**Judged to be no bug,** by reading.

- A move under way can take the blob of an interrupted state sync. The blob stays on the node's disks, is read from there or from the peers, and comes back with the scrub. To exclude that, a state sync would have to wait for the archive folder.
- A repeated vote for a cut, or ignored closing balances, can wait for the node's next block. They are small and bounded, and have no effect.
- A request to cancel that is made just after its trade has ended may be told only that it is kept. That is true, and claims no cancellation.
- A move does not notice a file that was deleted, and a crash can lose the scrub's finding of the last second. The next scrub finds both, and PROMISES.md says that a loss is not noticed at once.
- A crowd can keep a user of the console from logging in at a new address. That is the price of the bound on guesses, and OPERATING.md states it.

## The log, the transport and the stores

One reviewer read all the product code of the consensus, the transport, pace, config, quorum, the inbox, internal/storage and internal/base, and the rules of CometBFT that the engine relies on.

This found [log-lock-outlives-skipped-round](../bugs/log-lock-outlives-skipped-round.md) and [log-late-precommit-stops-height](../bugs/log-late-precommit-stops-height.md).

**By test.** None of these exploratory tests is kept.

- Byzantine nodes led groups of four and seven through up to six rounds, on a fake clock, with chosen quorums, skipped rounds, restarts and lost write-ahead logs. They then fell silent, and the others had to decide.
  Without the two fixes 4 of 800 schedules stalled, in one of those two ways. With them none of 5,500 stalled, forked or signed twice. A cruder schedule of single messages found nothing in 3,000 runs with the fixes, or in 1,500 without.
- The block store was compared with a map, over 150 sequences of 80 appends, backfills, prunings, damaged blocks, clearings and restarts. Nothing was found.
- A process that used blob, index and archive together was killed, or given an I/O error, at a sync, a rename, a write or a removal, and then again after its restart. A fault fell in 566 runs, and every one ended with all that had been saved.
  In four, an index's merge could not remove a file, and the store then called older blobs missing until it was opened again. That is what `Store.Err` describes. By reading, a node fetches such a blob, fails to store it, and stops.

**Not reached.** The schedules of rounds were all of the first height, and had no handover. The faults in the stores did not include a power cut. The transport, pace, the configuration, the inbox, the audit log and internal/base were only read, and no cluster of real processes was run.

## The audit, statements and the SDK

One reviewer read all of the audit, the statements and the SDK, and the shards' and the council's rules against which the audit keeps its books.

This found [audit-amendments-differ-past-the-end](../bugs/audit-amendments-differ-past-the-end.md), [sdk-retired-figures](../bugs/sdk-retired-figures.md), [sdk-watch-loses-seats](../bugs/sdk-watch-loses-seats.md), [sdk-token-of-a-wrong-clock](../bugs/sdk-token-of-a-wrong-clock.md) and [edge-reason-too-long](../bugs/edge-reason-too-long.md).

**Run, in tests that were not kept.**

- 700 honest histories with two venues, tight mandates, small limits and totals of dated trades, holds, cancellations, bars, halts and repairs, in any order within a block. Each passed its audit.
- 150 histories with every kind of row, whose audit logs ended at random moments. Each passed, after the fix above.
- 7,200 submissions through one outbox, with deadlines from none to a minute, rows that were put off or bad, slow authorities and two liars, under the race detector.
  No answer was wrong, no row that was called unsent reached a node, and nothing was left in the window.
- 9,000 random outcomes and 1,800 unmatched sides, with the longest names and amounts in four currencies, against the schemas.
- Three more attempts at [sdk-free-object](../bugs/sdk-free-object.md), which is still open.

**Read, with nothing else found.** The audit's books of dates, holds, sides and mandates, and its reports. The SDK's bundles, roster, feeds, positions, proofs and motions.

**Run after the fixes, once each, on real processes.** `TestSeatsChangeHandsAndReservationsSurvive` and `TestMembersAreNotDeceived`, which end with an export and an audit. Both passed.

**Not reached.** No new fault was run on real processes. No forgery of the books of dates, holds, sides or mandates was run, beyond those of the second hunt.

## The protocol, intake, feeds and the API's server

One reviewer read all the product code of protocol, intake, machine, shards, apiserver, feed, timeline, logtail and placement, with docs/PROTOCOL.md beside it. Nothing was found in which data is lost or nodes diverge.

This found [intake-bundle-mended-for-a-worker](../bugs/intake-bundle-mended-for-a-worker.md), [api-full-call-in-json](../bugs/api-full-call-in-json.md) and [intake-snapshot-read-loosely](../bugs/intake-snapshot-read-loosely.md).

PROTOCOL.md also left closing balances out of the kinds that evidence can have, though nodes keep and serve such evidence.

These runs found nothing else. Only the fuzzers are kept.

| run | size |
| --- | --- |
| In the random histories of `TestEveryKindOfRowAndChangeMixed`, the statuses that a process works out and each member's unsettled obligations, after every step, against the council. At the end, every reader's feed and exceptions in long and short pages, earlier pages of what was unsettled, and a sample of rows' proofs. | 408 seeds |
| The same, and that test itself, in a build with stretches of 8 obligations, pages of 4 exceptions and of 3 rows, a tail of 4 rows, and only four short keys for each date | 60 seeds |
| In that build, after every step: sides that have ended stay so, lists of sides are whole in pages of any length, and chunks are the same later and from a restored shard. Also that `Due`, `FallsDue` and `Booked` agree across repairs. | 200 seeds |
| All 37 calls with boundary values on real processes of that build, as members, a venue, an operator, an issuer, the watcher and a stranger. An authority with workers was compared with one that has none. They differed only in calls whose answers depend on the node or the moment. | 85,000 calls |
| Twelve of these packages' fuzzers | 20 s each, in which that of outcome proofs tried only 24 inputs |

**Not reached.** No process was killed and no node lied in these runs. The API's queues and limiters, leases, the tail of the log, placement and timelines were only read.

## The commands, the console, and the tools that replay and check

The reviewer first [followed the guide and the runbook](guide-and-runbook-after-the-fixes.md#again-at-c411a3e). Nothing was found wrong in a node.

This found [lab-up-in-another-folder](../bugs/lab-up-in-another-folder.md), [ops-status-cycle-of-the-genesis](../bugs/ops-status-cycle-of-the-genesis.md), [lab-up-after-a-destroyed-key](../bugs/lab-up-after-a-destroyed-key.md), [check-leader-left-down](../bugs/check-leader-left-down.md) and [check-release-of-no-reservation](../bugs/check-release-of-no-reservation.md).

**By test, on real processes.**

- 112 small random workloads were replayed, checked and audited. They had odd names and ids, amounts around 2^63, retries, conflicts, rows at the very cut-off, repeated events, and outages up to whole groups, with random mixes of the replay's flags.
  Five failed the check, all for check-release-of-no-reservation. In one of those, finality reached 34 s while three clusters shared four cores of a host with a load over 100. Alone it took 7 s, which is the length of its outage, and three copies at once took 23 to 26 s.
- Six more were played by two drivers on a network from `korvane init`, three of them divided into shares. All passed.
- 900 single changes were made to two real records. The check passed 13 of them: 12 reads with a cycle or a total that was off by one, and one second request to end a reservation. It allows such answers where events race or an account has not moved. They were not traced one by one.
- `korvane demo` was run whole, interrupted at three points, and left up while nodes were killed, cut off and brought back through the console. The page was looked at in a browser.
- `korvane up` was killed or interrupted at ten moments of its first start, and run again. One second run was refused because the folder was still locked, just after the kill ([the cause](sixth-hunt.md#the-commands-and-the-users-documents)). The others were ready.

**Read, with nothing else found.** All of `cmd/korvane`, `status` with `may-destroy`, `deploy`, `tradefile`, the console with its login and its page, the replay, and most of the check and of `localnet`.

**Not reached.** The joining of summaries in the check, the generator of workloads, and shaped links. The console's login was not attacked by test, and no run had a Byzantine node.

## Bugs planted against the audit's own books

One reviewer planted 49 bugs in the rules of intake, governance and the council about dates, holds, urgent marks, sides, mandates and limits, each in the nodes and in the audit alike.
Each ran on 6 to 30 mixed histories, with more new keys and mandates than usual and a low limit of dated obligations. A history that differed from the sound one and still passed was held against AUDIT.md and A1.

This found [audit-acknowledged-with-other-terms](../bugs/audit-acknowledged-with-other-terms.md) and [audit-mandate-of-a-former-key](../bugs/audit-mandate-of-a-former-key.md).

**Caught, in at least one history:** those about settlement dates, last days, the time for acceptance, members' limits of dated obligations, mandates' limits, lost holds and lost cancellations.

**Not caught, and not claimed.** For these the audit relies on the state machines that it runs again.

- A withdrawal is acknowledged after its side has matched, or a modification is taken for a retry of another.
- A side matches after it has expired, a one-sided row of a replaced key counts, or a request to cancel names the wrong cycle.
- A trade is saved though it is barred, its trade date is stale or its last day has passed, or a suspension spares one that waits.
- A trade without dates is carried once too often.

**Not judged.** Two bugs in requests to cancel stopped the shard before there was a history. Ignoring urgent marks changed no history. A lot that fell due a day early was put back by the next rule.
No bug was planted in the venues' totals, or in intake's limits for a cycle.

## Where the money moves

One reviewer read all the product code of both ledgers, the council, governance, netting with its search, and the services of authorities and ledger replicas.

This found [core-late-deposit-misses-exchange](../bugs/core-late-deposit-misses-exchange.md) and [core-blocked-out-of-order](../bugs/core-blocked-out-of-order.md).

Each has a test that failed before its fix. Nothing was found in which data is lost or nodes diverge.

| run | result |
| --- | --- |
| Random cycles with a late deposit, held against every single fit and every exchange by age. The test was not kept. | 6 of 150 seeds failed before the fix, and none after. |
| Random reservations among cuts, deadlines and late receipts, with a restore at every block. The test was not kept. | 7 of 200 seeds broke the order before the fix, and none after. |
| The simulator, 1,500 seeds from 5500001, plain and governed, before the fixes. After them, 600 from 5600001 in four variants, and its usual seeds and planted bugs. | passed |
| The long tests of the council, the audit and test/netting, after the fixes | passed |
| `TestShortRun` of test/independent, three times after the fixes, on four cores that other builds and tests also used | **None passed.** Settlement fell minutes behind. One run reached a time limit of 280 s, and two gave up waiting for recovery. |
| The same on those cores without the fixes, once | It fell 80 s behind, got past that wait, and reached a time limit of 235 s. |

Samples of the last two runs showed some 3 to 25 other runnable threads on those cores for most of the time. So load explains the lag, but the runs do not show how much the further attempts of the first fix add to it.
While cycles wait, that fix also aborts a first attempt for money that came long after the cut-off.
On quiet cores the test [passed with and without that fix](../bugs/core-late-deposit-misses-exchange.md#what-it-adds-to-the-lag), in the same time.

**Not reached.** Netting was only read, since earlier hunts had tested it against plain sums. No new fault was run on real processes.

## Fuzzers, queues and timelines

One reviewer tried to break the three fixes of the hunt in the protocol and intake, ran the fuzzers, and tested what that hunt had only read.

This found [api-list-of-numbers-in-pieces](../bugs/api-list-of-numbers-in-pieces.md), [ops-final-after-a-restart](../bugs/ops-final-after-a-restart.md) and [intake-long-name-copied-for-each-worker](../bugs/intake-long-name-copied-for-each-worker.md).
The council restored one list out of order too: see [intake-snapshot-read-loosely](../bugs/intake-snapshot-read-loosely.md#the-attempt-to-break-it).

These runs found nothing else. Only the fuzzers are kept.

| run | size |
| --- | --- |
| 37 of the 39 fuzzers, on a busy host. `FuzzBudget` tried only 448 inputs. | 22 s each |
| The seeds of the two fuzzers of test/hostile, with 400 new damaged copies of each in place of the usual 40 | once |
| The fair queue and the quota under random calls, endings and give-ups, against simple counts. Neither passed its bounds, left a call waiting while idle, or kept anything once drained. | 300 and 600 seeds of 3,000 steps |
| Placement under random reports, silences and restarts, with two peers that overstated their floors | 2,000 seeds of 200 steps |
| Three readers of a tail, whose stand-in for the council process failed, pruned, synced its state and lost its log | 10 runs of 1,000 blocks |

**Not reached.** The two fuzzers of test/hostile did not fuzz. Each needs room for two clusters, which four cores do not give, so both were ended while they waited.
Leases and the allowances of no-op rows were only read again, and no process with workers was killed.

## Bugs planted in the ledgers, the certificates and the limits

A second reviewer planted 38 more bugs in the nodes and the audit alike, and the four that had not been judged. Each ran on 8 random histories, with the state machines' assertions turned off.

This found [audit-certificate-not-followed](../bugs/audit-certificate-not-followed.md) and [audit-transaction-applied-twice](../bugs/audit-transaction-applied-twice.md).

**Caught, in at least one history:** wrong mints, burns, transfers and draws, overdrafts, a second certificate, a verdict for one ledger alone, a commit without both locks, and the venues' total of dated obligations.
So were both bugs in requests to cancel, and the lot that falls due a day early once the next rule does not put it back.

**Not caught, and not claimed.** For these the audit relies on the state machines that it runs again.

- Intake's limits for a cycle, of a member, a venue or cancellations, are ignored, or urgent marks are.
- The council gives a reservation another verdict than its beneficiary asked for, or never sends it.
- A transfer that waits is lost, a suspended member pays, or a transfer spends what is locked or reserved and no account or receipt comes to be negative.
- A motion with five approvals is never enacted. One that is taken up with four becomes void, since an amendment's approvals are counted again.

**Not judged.** Keeping a waiting transfer of a replaced key changed no history. No bug was planted in the protocol's own count of approvals or signatures, which the audit shares.

**Honest histories.** About 380 mixed ones passed before the two fixes, in a run that its own time limit ended. After them passed 150 of payments and reservations, 400 with many new keys whose audit logs ended at random moments,
and `TestSeatsChangeHandsAndReservationsSurvive` on real processes.

## The changes that the check had passed, and what commands overwrite

The 13 changed records of the hunt in the commands were not kept. So the same kinds of change were made to every read and every event of five other real records.

**Reads.** Not all that passed were lawful: see [check-read-out-of-order](../bugs/check-read-out-of-order.md), which also says what the check still misses.

**Events.** The check passed 38 of 653 changed results. None changes a balance. They were of three kinds.

- One of two tries under the same id became `refused`. The check takes them for one event, which was applied. That is no lawful answer to a retry of what was applied: [check-refused-retry](../bugs/check-refused-retry.md).
- A second request for the same end of a reservation, under another id, became `applied`. The check took that for a retry, though the service refuses it: [check-reservation-ended-twice](../bugs/check-reservation-ended-twice.md).
- An event of amount 0 became `applied`. The check does not judge those, which is no bug. The workload format calls such an amount wrong only in a trade, and either answer leaves every balance as it was.
  That the service refuses it is promise 14, which PROMISES.md does not claim for the check.

**Also found:** [ops-genesis-overwritten](../bugs/ops-genesis-overwritten.md), and one more case each of [lab-up-in-another-folder](../bugs/lab-up-in-another-folder.md#the-attempt-to-break-it) and
[ops-status-cycle-of-the-genesis](../bugs/ops-status-cycle-of-the-genesis.md#the-attempt-to-break-it). The runbook's [remaining procedures](guide-and-runbook-after-the-fixes.md#the-remaining-procedures-at-2748c17) were followed on real processes.

## Netting and the council against an oracle

One reviewer ran netting, alone and inside the council, against plain arithmetic. That found [core-withdrawal-called-a-knock-on](../bugs/core-withdrawal-called-a-knock-on.md).

| what was run | result |
| --- | --- |
| 97,000 random books of up to 71 obligations, at both efforts, through every way of fitting, with amounts around 2^31, 2^38, 2^53 and 2^63. Each was checked for overdrafts, reasons, exchanges by age or by urgency, and the same choice from its cover alone. One in 16 was fitted again on other cores and from other lists. The bound on value was held against every subset of those with up to 11 obligations. | passed |
| 3,000 histories of six cycles, with a restore before every block. Deposits, withdrawals, reservations, holds, marks, deadlines and single instructions and receipts came at random, around the balance check, the closing balances, the cut and the lock. Each cycle was held against the least and the most that each account had between its cut and its commit. | Two cycles gave a false knock-on. Some amounts lacked were too low after a withdrawal, as PROTOCOL.md says. |
| 4,800 such histories after the fix, with more withdrawals just before the cut | passed |
| 8,000 more, most with a backlog, and with last days and several receipts to a block. These ran with a draft of the change that watches fewer deposits in a backlog. | passed |

The first 300 histories failed because the oracle counted reserved amounts as funds.

**Not reached.** The histories had no later settlement dates, shapes, venues, amendments or corrupt ledger, and only small books. Nothing was run on real processes.

## Replicas, their archives and their handovers

One reviewer looked at the places where a node counts its peers' words, and read checkpoints, state sync, archives, the scrub, the attester, the inbox, the registrar, the transport's admission, the audit log, placement and leases.

This found [peers-retired-word](../bugs/peers-retired-word.md).

**By test, on real processes, after the fix.**

- Eight tests of test/faults about handovers and a worker's rebuild passed, once each.
- A story of 32 days had workers and pruned logs. On each of 27 days an authority's seat changed hands, while another authority and a replica were wiped, and that authority or its worker was killed three more times as it came back. Seven heirs also moved their shards.
  History moved to the archive folders meanwhile. Every day's answers agreed with the test's own books, and the audit passed. The test was not kept. Its first run failed because it had killed a worker that it never started again.

**Judged to be no bug,** by reading.

- A replica's reading of the clock still counts after its handover, if the log ordered it before. R3 bars what a state machine takes afterwards.
- A retired node keeps a dismissal from a peer who is replaced later. That second handover waits until a quorum is past the first.

**Not reached.** No Byzantine node ran on real processes, and kills fell at random moments, not at every step. Leases and the audit log were only read, beyond that story. Most of the configuration and the transport's dialling were not read.

## The oracle with dates, venues, shapes and amendments

Another reviewer widened [the oracle of the council](#netting-and-the-council-against-an-oracle), with a model written from PROMISES.md and PROTOCOL.md. It found no bug.

The histories had ten cycles, one or two shards, and a restore before every block. To what they had before, they added shaped trades, venues with changing mandates, settlement dates, last days and cancellations.
Amendments suspended and reinstated members and venues, delisted and listed securities, halted and resumed, and released reservations. They also changed the rule of exclusion, the carries, the fail days, the dated limit
and the cycle's length, often while earlier cycles were unsettled. Most runs had repairs of the schedule as well. In one history of six a ledger gave false balances, left out changes, or denied locks that it had made.

After each commit the model judged every part's state, reason, holders, last day and cycle, its place among the exceptions, and its proof if it had ended. It also judged the cycle's counts, the short account, the amount lacked,
the cause, and the exchanges by age and by urgency. Nothing was asked of the figures of a ledger that lied. In about half of the histories the final balances were held against the deposits and the settled parts.

| what was run | result |
| --- | --- |
| 6,000 histories, in four mixes | passed |
| 1,500 with every book netted as a large one | passed |
| 61 under the race detector, and 362 that ended in an audit | passed |
| 950 without the fix for [core-withdrawal-called-a-knock-on](../bugs/core-withdrawal-called-a-knock-on.md) | None of the 290 in a general mix showed the bug. Five of the 656 with withdrawals after the balance check did, and that mix is among those above. |

The first two runs failed because the oracle put trades that were too small for their shapes straight into batches, past the check that refuses them.

**Not reached.** Replaced keys, matched sides, the totals and the limits on new obligations, retention, amounts near 2^63, a ledger that claims a lock that it did not make, and real processes.

## The oracle with keys, sides, totals and retention

A third reviewer gave [the same oracle](#the-oracle-with-dates-venues-shapes-and-amendments) a model of intake, and found no bug. The model was written with PROTOCOL.md and the shard's code both in view, so it is less independent than the council's.

It judged the reason in the answer to every obligation, bundled trade, cancellation, side, withdrawal and request to cancel, and the cycle and the match in an acknowledgement. Rows were sent again as they were, with other cash, with new keys and with former ones.
Amendments replaced members' and venues' keys, and changed the limit on obligations and two of the totals. The retention cut-off moved when it was due, also during backlogs and after repairs. Most histories had amounts of up to 2^63-1.
In a quarter to a third of them one ledger lied, which now included claiming locks that it had refused. An honest ledger stops at a commit that it has not locked, so the lying one was changed to go on.

| what was run | result |
| --- | --- |
| 2,349 histories of ten cycles, over half of them with several rows to a batch | passed |
| 1,463 of sixteen cycles, most with a backlog | passed |
| 828 with many trades to a cycle, tight totals, and new rows signed by former keys | passed |
| 314 without a lying ledger that ended in an audit | passed |
| Four bugs planted in the shard | One was found at once. Two were found only by the mix with tight totals, which was added for them. The fourth was not found: it removed a check of a side's key that, by reading, the sweep before each batch repeats. |

Two runs failed through faults of the oracle. One expected a dated trade to be remembered for longer than D4 says, and in the same run the lying ledger stopped as described above. One added days to a date as to a number, which goes wrong at the end of January.

**Not reached.** The limit on modifications, the terms that a conflict names, several keys replaced by one motion, the dropping of forgotten records from a disk, and real processes.
