# Tests that were changed

A fault test that fails is a reason to fix the system. If the test itself is wrong, its replacement must be as strict,
and somebody who did not write the change checks that. This is that check, of every commit from `baseline` to 160b071
that changed or removed lines of a test, a model, the harness, or the replay and its check. It was done by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 4a3e11e: in the model, a forgery ends a block for its stream | Yes. The rule had been changed on purpose, and the model predicts it exactly. | **No.** It no longer asked that a long entry be stored by the log's own group. Restored. |
| bb22089: the replay drops a reader's earliest reads | Yes. A read may lag, so it may show a moment before the accounts were opened. | **No.** It dropped any answer that named an early version. Now only an empty account, before the first cycle. |
| ecc1167: the planted "no attempt after a deadline" | Yes. Surveys had turned its stall into a delay. | Yes. The old bug was planted again, and five of the council's own tests catch it. |
| bac98ed: slow clocks in `TestCrashAtEveryStep` | Yes. It cut the links every 100 ms, and waited for a backlog to clear. The crashes are the same. | **Not quite.** A turn of 1 s could grow to 26 s. Nothing promises a step within 1 s of a link's return, so it may grow, but only to the 3 s of the recovery target. |
| bac98ed: `TestOneNodeAloneSeesADecision` waits for a cycle, not 100 ms | Yes, in the same way. | Yes. The schedule and the comparison are the same. |
| e63a33d: wipe until every liar has been asked | Yes. Chance decided whether a liar got to lie. | Stricter: more wipes, and the same demands. |
| 978e6b5: the independent short run at 30 obligations a second | **No.** It passed at 100, though slowly. | **No.** It is at 100 again. |
| 56dc37f: fewer clusters at once | Yes. The test process ran out of files. | Yes, for each test. They get less chance load from each other. |
| 4e2867c: a small machine skips what it has no time for | Partly. Ten minutes are too few on two cores. | **No.** Under 12 cores, plain `go test` can say "ok" with tests skipped. That is so now only with the default limit; with `-timeout`, as in `.ci/run`, none is skipped. |
| 05b9f9f: the vectors' bad "kind 8" is "kind 9" | Yes. Eight had become the eve. | Yes. But the noisy liar's kinds stopped at eight too, and now go one past the last again. |
| fc57e0e: `TestSkewedClocks` puts two clocks right at the end | Yes. A node that is a day out must refuse every pass. | Yes. Their books are still compared. |
| 956a57c: blocks are found by height, not by position | Yes, once logs were pruned sooner. | Yes. |
| 715c4f1, 133a9e9, 75d0c0e: the replay's slices | They are not repairs of a test. | The same rows and checks, in fewer calls. Under six cores there are fewer reads. |
| 7b13f5a, abfc4f5, a27cf07, 3ccd309, 7ec279a, b2bbfdc, ed1d693 | New cases, and renaming. | Yes. |
| 2611ff8 changed no test, but emptied one | | **No.** A "torn record" was appended to the WAL, and so now lay behind a megabyte of zeros. It is written after the last record again. |
| 695bd8e (later, and checked by another reader): `TestFourAuthoritiesAreOutOfReachPastTheDeadline` sees the lock in the log, lets one more cycle through between tries, and has 30 cycles, not 9 | Yes. It had to read 60 members within a lock's one second, which nothing promises, and after nine cycles no try could succeed. It gave up before its precondition, with all 15 nodes ready and 120 of 122 cycles settled. That run's folder is gone, so its three misses are the author's account. | Yes. The deadline, the partition, the waits after it and the demands are the same, and members' reads must still show locked cash before the watch begins. It passed its one run. With the partition healed before the watch, it failed as it should. |

The repairs above are 6f3fe46 and ad61008. Somebody who wrote neither then read them: **each change is at least as strict as
what it replaced.** The model refuses more, the replay judges every read that it did and more, turns are no longer, a skip became
a failure, the load is higher, the liar has one more kind, and the torn record lies where recovery reads it. Two things are still
looser than at first, as the table says: a turn may take 3 s, and a small machine may skip under a limit of ten minutes.

## What reading the quicker code found

None of these was seen in a run. Each has a test of its mechanism.

- **A hole in the WAL.** One file is overwritten at each height. A power cut could keep the start and the end of a
  write, and the last height's records could bridge the gap. A precommit would then be recalled without its lock. Each
  height now salts its records. `TestWALIsNotReadPastAHole`
- **A replay that differed.** The copy of a vote that is synced as it is signed was replayed there, before the consensus
  had really counted it. A locked node could then see a majority before the block, and not renew its lock. The copy is now
  for the signer alone. `TestReplayLeavesOutTheSignersCopies`
- **Holds without end.** With cycles of 60 ms or less, and over 32 cuts overdue, each hold of the log began before the
  last had ended, for a cut that nobody would say. `TestNoHoldForACutThatIsNotSaid`

## The second reading

Somebody who wrote none of these read what was removed from or changed in the tests, the simulator and the harness since 3bf3c2c.

| change | who was at fault? | as strict? |
| --- | --- | --- |
| `TestOneNodeAloneSeesADecision` loses chosen messages | The test. It hoped that one node would decide first, and gossip rightly prevents that. | Stricter. Just a quorum votes, the rest are seen to change rounds, there is one more restart, and every node's block is compared. `gagged` only drops messages. |
| `TestFourAuthoritiesAreOutOfReachPastTheDeadline` holds receipts and deadlines back | The test. It had a second in which to partition. | Stricter. The partition and the three deadlines are the same, and now the locked cycle itself may not settle. |
| 5192360: `TestHandoversAmidRandomFaults` waits for each newcomer | The test. Two empty newcomers and a wiped node are three faults in four, and the promises already said to wait. | Yes, for what is promised: a newcomer and a forgetful node are still at fault together, and the newcomer must now catch up. 30 seeds pass. So do 30 with the old haste and no loss of memory, which bears the diagnosis out. Haste is now the business of `TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst`. |
| d8d4a7e: `test/watch` has cycles of 1 s, not 500 ms | Neither: the machine could not keep up, at either length. | **No.** It changed the timing after a failure, and cured nothing. It is 500 ms again. Its first run then **found a bug**, below. |
| 5d91366: `test/governance` has cycles of 1 s, not 250 ms | The machine, which was so overloaded that a cycle took longer than that. Nothing wrong was answered. | **No.** It changed the timing after a failure, and an amendment then seldom meets a cycle under way. It is 250 ms again, so the test still needs a machine that keeps up. A replacement would have to make that meeting by construction. |
| The audit after every run allows one finding if a ledger is corrupt | Nobody. The check is new, and that finding is true. | It added a check, but allowed a false receipt of either ledger. Now only the corrupt one's. The audit reports one finding, so in that test a later one would be hidden. |
| 8d62a82: room for clusters is shared by all packages | The harness, which overloaded the machine. | **No.** Plain `go test` could now skip on a machine of any size. With 12 cores or more it again never does. |
| The noisy liar | | **No**, by standing still. It knew neither the topics of handovers and pieces, nor the five newest kinds of statement. It has them all. |
| The liars' limits on memory take the largest of a node's processes | | **Not quite.** They passed if no process was found. That now fails. |
| `TestDamagedFiles` has a wider pattern; the archive's tests follow its new interface | | Yes. More files are damaged, and the model also retires days and falls back. The refusal of a volume at the wrong place went with the call that named a place. |
| `FuzzPeerTopics` failed on handovers | The system, which answered other groups. eb42ea8 fixed it, and left the rule alone. | Yes. |
| The simulator has cancellations, editions and epochs | | Yes, for the old seeds' kind of run: "funded settles" allows exactly what the model strikes, and no halt or new carry limit occurs there. Cancellations make each seed play differently. In a governed run it allows three attempts more for each halt, and excuses a cycle whose book shrank between attempts. Every planted bug is still planted. |
| 3cbe56e: a suspension rejects a cycle sooner, in the council's tests and the model | The system. Promise G2 was changed on purpose. | Yes. The new outcome is demanded exactly. |
| The epoch left the statement: the rows "another epoch" and "unknown roster", and the vectors | The protocol changed. | Yes. `TestALogCountsOnlyTheKeysOfItsEpoch` takes the lost row's place. |
| 23bdf9b: `TestChoicesArePinned` has a new digest | Netting's choices were changed on purpose. | Yes. It pins choices, and the tests of their quality are untouched. |
| The independent check knows editions, workers and long items | | Yes, as far as its removed lines show; its new rules were not read whole. Where a bar or a replaced key is now an allowed answer, another rule demands that an edition in force gave it. |
| The independent judge goes by the cuts that its record shows, and lets a lagging node put off a row | The judge. One cut may close several cycles, and the documents now say both things. | Nearly. A late enactment passes only if no cut between is on the record, and a row may be put off only for what an earlier edition would not know. |
| 302b457: the liars' batches name a cycle | The protocol changed. | Yes. Otherwise they would be refused for their age, before the check that they attack. |
| 8f93e61, c907b8d: `TestAWorkerThatWakesKnowsWhatWasAcknowledgedMeanwhile` makes its lag, and heals its cut after 10 s | The test. It demanded an answer from an authority that was cut off. | Yes. The worker's first answer is still the one judged, and a stale one comes at once. It now asks for the last batch, not a status. |
| `korvane check` posts on all cores; exit code 7; links that are given to a test node at its start; renaming | They are not repairs of a fault test. | Yes. |

Two verdicts were missing from the first reading. Both tests were first committed as they are now, so only that state can be judged.

| change | who was at fault? | as strict? |
| --- | --- | --- |
| fc57e0e: the paused case of `TestNodesReturnAfterTheLogsWerePruned` waits until the peers have closed their links | The test. A node that catches up from its peers' queues is right, and needs no checkpoint. | Yes. The pause is longer, and it still demands a rebuild and all the old answers. |
| f02f7d0: `TestRefetch` | The system, whose fix it guards. | Yes: with one peer's word made enough, it fails. But on a slow machine its half second could pass before that peer had spoken, so it now also waits for five of its claims. |

**The bug.** If a ledger was cut off after applying a commit and before the council heard so, the console's verdict named the next cycle
as late, while its timeline showed the one before. `TestTheConsoleOfARealNetwork` failed whenever its cut fell in that moment, which longer cycles only
made rarer. The page now shows the cycle that the verdict names. `TestThePageTellsOfTheCycleThatIsLate`

`TestEveryAlertIsRaisedByItsFault` still wanted exit code 5 for a warning, and so failed. It wants 7, like the others.

The repairs named here are the reader's own, and each only adds a demand or puts one back. Nobody else has read them.

Read up to 80a6f3f.

## The third reading

Somebody who wrote none of this read what changed after 80a6f3f, the last reader's repairs, and the judge's rules against the documents
**as they stood before each correction**. Only the simulator was run. No record was judged again.

| change | who was at fault? | as strict? |
| --- | --- | --- |
| 3cbe56e: the simulator excuses a cycle whose book shrank between attempts | The model, which knew one book a cycle. | **No.** It excused such a cycle whatever it left out. Now the last book is held against the least that each account had at any lock, which is the old rule where nothing shrinks. 4,000 governed seeds pass, with 199 such shrinkings. A new planted bug is caught at seed 246; the excuse let it through 1,000 seeds. |
| abec8a3: a cancellation alone saves its obligation | The judge. PROTOCOL.md had said so since cancellations came (5437335), and no document changed. | Yes. Such an obligation now meets every rule for saved ones, and the load makes the case on purpose. |
| 0ccfcd3: a row may be `NOT_READY` | The documents, which disagreed. The text said "even for one row" (bd0de89), and the table of reasons said "a call". The table was changed to fit the system. | Yes, in effect. No promise changed, the SDK takes it for no answer, and a whole call could always be put off. The judge does not show that the node really lags. |
| f52220f: a motion is enacted by the first cut that the record shows | The judge, and a silent document. GOVERNANCE.md promised the first *cut*, and the judge took each cut-off for one. The simulator had demanded cuts of several cycles since baccd46. | **Not quite**, and it cannot be from outside. A cut that passes a motion over is missed if no answer shows that cut. The simulator knows every cut. |
| 68eef7d: the judge follows the new G2 | The system, changed on purpose after a review, not to pass a test. | Stricter from the enacting cut on, and in a halt or a known backlog. For other closed cycles it takes either outcome, as members cannot see when an attempt began; the simulator is exact. G2 stops more than it did, but **gave something up**: an outcome may now depend on how far settlement was behind. |
| ad8f0b0: the judge goes by editions and epochs, and allows for halts, forgotten dates and the `member` rule | Nobody. These are new features. | Yes. With one edition and no halt the old demands stand, and three are tighter: good rows, what was never acknowledged, and reserved amounts. The short run keeps its seed, rate and doctors, but more faults change its order. |
| ad8f0b0: a signer is excused if its shard moved | Nobody. | Yes for the old faults, but **looser than the promise**, which excuses only the moment of a move. The judge excuses all that was sent before the move ended, and demands only what had settled before it began. |
| 7460e21, ad8f0b0: the documents were corrected | The documents. | Two corrections promise less. A refusal for an unknown name or key may not outlast an amendment, which follows from its using no id. And "either reason may be given" when a bar meets a cancellation, where the simulator still demands `CANCELLED`. |
| The last reader's repairs: 8391223, c6c7fdd, ff3732e, 578d558 | As that reader says. | Yes. Both lengths of cycle are as before they failed, a skip became a run, and the rest add demands. But the noisy liar does not have *all* topics: it lacks `TopicOwnBlobs`, and so do the seeds and the own-workers rule of `FuzzPeerTopics`. |
| 84d258d: a worker's tail is tested with no log beside it | The test, which swapped the links of a running node. | Yes. The three demands are the same. |
| fa72555: the forged audit's complaint is not logged | It is not a repair. | Yes. The judge goes by the exit code. |
| a1e89ac: `TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst` kills the first successor | The system, whose fix it guards. | Stricter. |
| dc8a873: `Cluster.Start` does not wait for a retired node | The tool, which hung. | Yes. A crash still fails it, and `WaitReady` excuses nobody. |
| 9670960: the Node example's vectors | The example was rewritten. | Stricter: every answer, every good obligation, and all handovers but two that it names. |
| 8f767f5: two tests of handovers count only the council process's lines | The test. Each worker logs the same handover in the same file. | Yes. The new phrase matches real logs, and no worker's line. Should the log's format change, the count would be 0 and the test of the council's pace would pass in vain. |
| 0e8dea3: `TestHandshakeWithAMachineThatRestartedIsGivenUp` may skip | Neither: some kernels let only root filter a socket. | Yes in CI, where it still fails. Elsewhere it skips on that one refusal, and says so. |

The change to the simulator, 489347d, is this reader's own. Its second reading is below.

Read up to 8f767f5.

## The fourth reading

By somebody who wrote neither change.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 489347d: the simulator holds a book that shrank against the least that each account had at any lock | Yes. It excused any cycle whose book shrank. | **Stricter.** Once a cycle is closed its book can only shrink. If it does not, the new rule is the old one; if it does, the old one excused everything. No seed, limit or workload changed. The 300 governed seeds pass. With the new bug planted, "funded settles" breaks at seed 246, and under the old check at none of the 300. As before, one short account excuses the whole cycle from this rule. |
| dd6ba7d: the replay asks for outcomes in stretches | It is not a repair of a test. | Yes. The same rows are asked about, in another order, and only past 8 million of them. |

The old simulator was not quite blind to that planted bug: at seed 128 its replicas disagree. The bug acts only where the book is
cached, which it is not just after a restore, and that is the likely cause. The seed passes without the bug.

Read up to 174ee74.

## Left as it is

On two cores, `TestCyclesSettleInASwamp` failed once, and passed when run alone. Every cycle had settled, and the honest replicas held as many accounts as each other.
The replay was waiting for the lying replica to catch up. Its log shows that it had filled its own links, which is the likely reason that it could not. The test was not changed.

## The reading after the work on bounded costs

By somebody who wrote none of the changes since d4ae1c5. The authors listed theirs. The reader also went through the lines removed from existing tests, from the
simulator and from the Byzantine nodes, filtered for conditions, numbers and assertions, and read the fault tests' changes in full. No fault test's limit or seed was loosened.

These six were **not as strict**, and are mended. The mends are this reader's own, and have had no second reading.

| change | what was lost | mend |
| --- | --- | --- |
| `TestATapeCannotBeRelabelledForAnotherGenesis` expects the anchor's signatures to fail | That is right, since the id now covers the genesis. But it was the only test that named the comparison of a tape's chain with its anchor. | `TestAnAnchorDoesNotVouchForAnotherHistory` puts a true anchor before another valid history. |
| `TestALiarCannotFillADisk` is unchanged, but its bad batches are no longer stored | No test on real processes reached the storage quota. | `TestValidBatchesThatAreNeverOrderedCannotFillADisk`, with the same limit of 100 MB. |
| The noisy Byzantine node draws kinds of statement up to one past `Renewal` | Kinds were renumbered afterwards, so it sent neither clock readings nor the first unknown kind after the last. | It goes to one past `ClockReadings`. |
| The simulator accepts an abort certificate that a motion covers | It ignored the id in a release, so a release of one reservation would have excused all. No seed makes such a motion yet. | It compares the id. The independent check now makes such motions. |
| `FuzzApplyReceipts` lets the deadline pass if no receipt was taken | A council that refused every receipt would have passed. | Only a receipt that can be over the documented limit is excused. |
| The independent judge no longer demands `lacked` of every rejection | Only the short party is told it now, and in the end only buyers asked. A seller's amount was checked by chance. | Sellers that can be short ask too. |

The rest stand.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestThePastIsProvedAfterThreeSeatsHaveChanged` | Yes. It demanded that an informed reader believe retired keys. | Stricter: both outcomes are pinned, and the path to the handover is demanded. |
| `TestRetiredKeysSignInVain` signs seals in place of batches | Yes. The log now refuses its control. | Yes. The control has the forgery's form, and must still be ordered. |
| `skipTo` moves running time, and more members share the padding | Promise 7 changed, and requests have a quota. | Yes. Every node still restarts, and the rows and assertions are the same. |
| `TestWhatTheIDAndTheHashCover`, and the tests that follow the new id | Yes. It asserted the defect. | Stricter, by reflection. |
| `TestATestimonyHoldsOnlyAsItWasSigned` is replaced | The type is gone. | Yes for forgeries. **Its bound of 1,200 bytes has no successor**; no document promises a size. |
| A write that gets `BAD_PASS` "may be saved" | Promise 16 changed. | Yes. The reason and three authorities are still demanded. |
| Statements' expected movements, currencies and face amounts | B4 changed. | Stricter. |
| `TestCoverIsHeldThoughTheLegsDoNotFit`, `TestCorruptLedger`, the simulator's corrupt ledger, the long receipt | Receipts now have balances, and no differences. | Yes. What is held is asserted as before. Seeds with a corrupt ledger draw one more number, so they are other runs than before. |
| `TestChoicesArePinned` has a new hash | It pins, and does not judge. | Yes. `check` gains the budget, and no threshold of quality changed. |
| `TestAbandonedCallsCannotPileUpAtThePeer` | Calls now wait, and are not refused. | Stricter: 4 handlers where there were 64. |
| `TestRetiredKeysCannotRewriteHistory`, and the lies "spy", "blobs" and "bloat" | Blocks are now replies, and no message can have 32 MiB. | Yes. The forgery, the total of bytes and the limits are the same. |
| `TestEveryAlertIsRaisedByItsFault` | Readiness changed. | Yes for every old alert. The new alert about archives is raised only by a test of its rule. |
| `ready` became `signing` in waits and in the independent judge | It is the old field under a new name. | Yes. |
| The independent judge: `cycle_ended`, the empty page of outcomes, whole outcome proofs | The formats changed. | Yes. Each has a rule of its own. |
| The planted bugs, the understudy, vote rounds, lapsing batches, reports of junk, early renewals | These are new features. | Yes, or stricter. Only the new kind of run has fewer seeds. |
| Pure packages may call `currency.GetDigits`, and the tree functions of `tlog` (not listed by its author) | These are new uses. | Yes. They are allowed by name, and none has a clock or I/O. |

Read up to about 8a00685, and one later change: `TestOnlyOneCopyOfANewRowIsLetInWithoutAnAllowance` now keeps a cancellation out while its obligation is under way, which is stricter.
The independent check's own load also grew: its agenda has one more item, and its long run one more fault, so a seed now deals them in another order.

## The reading after the new layout

By somebody who wrote none of these changes. The first table is the second reading that the last section's mends lacked.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestAnAnchorDoesNotVouchForAnotherHistory` (as it was named then) | A check had lost its only test. | Yes. Both histories are valid, and it demands the complaint of that one comparison. |
| `TestValidBatchesThatAreNeverOrderedCannotFillADisk` | The old attack no longer reached the quota. | Yes. It cannot pass in vain, for it waits until the victim refuses a batch or passes the limit. |
| The noisy node's kinds | Yes. | Yes. It draws every kind, zero, and the first unknown one. A new last kind would again have to be named there. |
| The simulator compares a release's id | Yes. | Stricter. |
| `FuzzApplyReceipts` excuses only a receipt of over 62 bytes | Yes. | Stricter. PROTOCOL.md gives 20 bytes for each of the two accounts, and 22 besides. |
| Sellers that can be short ask for their outcomes | Yes. | Stricter. The judge demands an amount for the short party, and none for the other. |
| The judge demands `MALFORMED` of a list of one holder that starts after another member | The judge and the documents. Such a list has only the holder's rows, so no page ends there. | Stricter. Success now breaks the rule too, and every other call is judged as before. |

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The planted bug of a missed cancellation names `answer.Cycle`, and three others follow lines that were split | They no longer compiled or matched. | Yes. They are the same bugs, and a run of the simulator's planted bugs caught each. |
| Four planted bugs turn off the new assertions | No, but an assertion would now stop the bug before the check under test. | Yes. The same complaints are demanded. No test plants a bug for the assertions themselves here. |
| The checkers were restyled | It is not a repair. | Yes, in the simulator's governance and nodes, which were edited by hand. A new schedule's start is still taken from the old one. The mechanical edits were not read. |
| test/layout lists whole wings as tools | It is not a repair. | Yes. The wings hold the packages of the old list, and there are more rules. |
| `TestAWorkerIsCaughtUpOnlyWithWhatItsCouncilProcessHasNow` is two tests | No. Its parts are now in two packages. | Yes. All three demands remain, on each side of one method, `Head`. |
| The build tag `long` | It is not a repair. | Yes in CI, which runs `test/long` with the same seeds. Plain `go test ./...` checks much less than it did. |
| `TestCyclesSettleInAFlood` does not wait for the two flooding replicas | Yes. It demanded that a Byzantine node keep up, which nothing promises. See "Left as it is". | Yes for every honest node. All three honest replicas of each ledger must still catch up and match. |
| The harness gives a cluster four cores, where it gave three, and never skips | The skipping was wrong. | Yes in what is demanded, and stricter in that nothing is skipped. **Clusters are a little less starved**, and the long suites no longer run on two cores. Starvation is what found the fault below. |
| A relay accepts two attempts at once for each process | The tool, which ran out of files. | Yes. The first attempts of a cut are still lost for good, so a node that did not try again would still hang. A link may come back up to 600 ms sooner. |
| `TestCancellationsRaceSettlementWhileNodesFail` allows the feeds to differ in the amount | Yes. It demanded that the buyer be told the seller's shortfall. | Stricter. The seller must be told an amount, the buyer none, and all else must be equal. |
| `TestFailedWritesStopANode` and `TestJunkIsNotKeptAndItsProposerIsReported` restart the replay's watchdog at milestones | Yes. The watchdog is for a stall, and reported one while cycles were final to the last second, by the author's reading of the logs. | Yes for hangs and for every assertion, and the second also demands ten more commits. **Looser on total length**: the timeout now holds for each of four parts, and of ten. A slowdown of that size would have passed these two tests, so the change was reverted. |

One change is this reader's own, and has had no second reading. `TestAPacedQuotaFollowsHowLongAnswersTake` demanded that a shrunken quota with two large calls refuse a third
member one row. That is [the fault](review-hostile-members.md#found-later) that `TestAFloodStarvesNobody` found. It now demands the refusal of 17 rows, and three new tests pin what happens up to 16.

## The reading of the new netting and of shaped trades

By somebody who wrote none of these changes. One loosening was not listed by its author. Every old test of netting now ran at the `deep` effort, with its larger
budget. So the `quick` search, which was all that there was before, had lost its floors of value, its property test and its hostile books. These are restored, and pass.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The old tests of netting run at the `deep` effort | No. | Not until `TestBriefSizedCycles`, `TestFitKeepsItsPromises`, `TestHostileBooksSpareOtherMembers`, `FuzzBudget` and the known patterns of `TestStepsCountEveryLoop` were made to run at both efforts. `TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare` and the other quality tests still run only at `deep`. |
| The floor for dealer-bonds falls from 92.45 to 92.25 | Promise 11 changed. With the fair exchanges turned off, this reader got 92.49 again. | Yes. The margin is 0.04 of a point, as before. |
| `TestSmallBooksGetTheBestChoice` excuses a best choice that is unfair | Promise 11 changed. | Not quite, for it demanded nothing of the choice in such a book. It now demands that the choice be fair and keep every promise. **Nothing bounds the value that it loses.** The bound must be exact, which is new. |
| The budget is larger, and the deep climbs try a sixteenth as many books | The documented budget changed. | **Looser by that much**: the quick search may take about 1.7 times the steps for each obligation. Its climbs are as long as before. |
| "Scarce bonds go to the better price" has another quantity | Promise 11 changed. | Yes. The old rows remain, with the result that the promise now requires. |
| `TestACycleSaysWhenNettingsBudgetBound` has 10,000 hostile rows, and `TestChoicesArePinned` a new hash | The first had lost its premise, and the second does not judge. | Yes. No assertion changed. |
| `TestRunsActAsOneSlice` is deleted, and the tests of chunks and of the council follow the tally | Its type is gone. | Yes. Chunks must now agree on heights too. |
| Four planted bugs follow code that moved | They no longer matched. | Yes, by reading. They are the same bugs, with the same findings demanded. This reader did not run them. |
| `Status.Equal` replaces `==`, an unsigned term changes by 2, and `remember` takes a group | Statuses have parts, and 1 is no shape. | Yes. `remember` now fails if nothing matches. |
| The simulator and `korvane check` follow each part | It is a new feature. | Yes for unshaped trades. The simulator takes the parts from the service's own formula, so the independent check has another. |
| `TestAPacedQuotaFollowsHowLongAnswersTake` demands the refusal of 17 rows, not of one | Yes. It demanded that a flood keep out an idle member, against promise 19. | Yes. Three new tests pin the first 16 rows, and that the quota cannot be overfilled. |

Two fault tests were for a while allowed a longer story. That was taken back, so they are as they were. The restorations above have had no second reading.

## After the whole suite had run on the new netting

| change | why |
| --- | --- |
| governance compares statuses with `Equal` | A status may now have parts, so `!=` panicked. A second reader found it as strict. |
| `TestCyclesSettleDespiteAShortfallAndAKilledAuthority` also pauses three authorities over the second cut-off | It demanded an abort, but got one only if a reservation fell between the balance check and the lock. On a quiet host none did. Without a balance check the council tries everything, so a ledger must refuse. The workload, the seed, the kill and every assertion are unchanged. |

The same second reader found that the independent check's new shaped trades only add to `TestShortRun`'s load and rules.

## The reading after flow control, venues, dates and matching

By somebody who wrote none of the changes since 8bb458b. The authors listed theirs. The reader also went through every removed or altered line of the existing tests, the simulator,
the Byzantine nodes, the replay and `korvane check`, but not of test/independent. No fault test's limit, timing, workload or seed was loosened.

**One fault test was weakened without being touched.** Ledgers now tell their closing balances, so racing a cut-off seldom costs a second attempt. The reader counted the attempts in one run of
each test, before and after, on a busy host.

| test | second and third attempts before | after |
| --- | --- | --- |
| `TestLeadersDieAtACutOff` | 4 and 0, in 6 cycles | **0 and 0**, in 6 |
| `TestCrashesSweepTheCycle` | 13 and 3, in 28 cycles | 9 and 1, in 23 |
| `TestRandomSchedule` | 5 and 0, in 22 cycles | 4 and 0, in 22 |
| The simulator's `TestSeeds`, third attempts alone | 14 | 23 |

`TestCyclesSettleDespiteAShortfallAndAKilledAuthority` demands an abort, and still gets one. Slowing the ledgers' clocks by half a cycle brought only one second attempt back to the first test, so that was dropped.
`TestAThirdAttemptCommitsThoughNodesAreKilledOnTheWay` is new, and wins no race. It holds the links so that a withdrawal falls before each of the first two locks. It kills the three leaders before the second
attempt, and all 15 nodes twice while the cover is held. It has no other load. It fails if the council asks for no cover.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `korvane check` judges shares and joins them | It is not a repair. | Yes. Every broken record of its tests is judged as before, and again in three shares. The reader also gave the old and the new check 5,040 randomly damaged records, of which the old failed about 4,450. The new one failed all of those. The counts of violations differed only where balances.csv was damaged in a way that can list an account twice, which both refuse. |
| The floor of `TestBriefSizedCycles` for "ninety" falls from 80 to 79.85 | No. The cheap test no longer sends that book to the deep search, which buys finality with value. | **Looser by that much, on purpose.** The book kept 80.12% of its value, and keeps 79.88%. The quick search always kept 79.88%, so its floor now rises from 79.5 to 79.85. It is no fault test. |
| The simulator's model refuses a mandate whose member or venue is unknown (seed 177) | Yes. It compared an empty signer with an empty key, and took a forgery that the council refused. | Yes. It still predicts each result exactly, and the seed is unchanged and passes. |
| The simulator's ledger model queues what a lock blocks, and compares answers at the end of the block. `TestRefusableCommit` expects a wait. | Promise 12 changed. | Stricter. What should wait must not be answered, and the burn and the transfer must still be refused after the commit. |
| The simulator lets a dated obligation keep an earlier cycle in its status, and outlast a run | It is a new feature. | Yes for plain obligations. For a dated one that is carried, the model does not check which cycle the status names. |
| Netting no longer panics when it leaves out an obligation that fits (not listed by its author) | It changed no test, but every test had that assertion behind it. | Yes in netting's tests: with the bug of 47a1e2e put back, its test fails on the false shortfall. The simulator demands a shortfall, and `harness.Play` runs the audit. **`korvane check` alone now excuses such an obligation**, as it does one that the budget left out. |
| The paced quota's four tests move to the fair queue | Its type is gone. | Yes. Three have the same assertions and size. The exact halving is replaced by bounds at three capacities. A large call beside a flood now waits its turn, and a test of leagues holds it to an equal share. |
| `TestANewReaderFollowsAnyNumberOfAmendmentsPastHandovers` replaces the test of a handover's limit | The limit is gone. | Stricter. Each amendment must also be refused with its neighbour's path. |
| `TestADiskIsKept...` gives a cycle, and not the time of a file | The command no longer trusts a clock. | Yes, with one more case. Reading that cycle from the disk has tests of its own. |
| `TestAnInstructionThatWasLostIsAskedForUntilItComes` has two cases | Nodes now rest between cut-offs. | Yes. The old exact count holds while a cycle is due, and another at rest. |
| The links of `TestEntryOrderedBeforeItsTurnIsOrderedAgain` serve blocks | Yes. A node that started late could never catch up. | Yes. No assertion changed. |
| The SDK's tests choose which authority is asked first (not listed by its author) | Yes. `TestAnAcknowledgementNeedsThePresentKeys` needs a first acknowledgement with under three retired signers, and the time of day had come to choose the signers. | Yes. Without the line, the reader saw only that premise fail, and never the refusal of retired keys. |
| The audit's planted cent is caught with other words | The shard's own audit now sees it first. | Yes. Another planted bug still needs the check of legs. Nearly every audit test also demands the same report from a divided audit. |
| The Byzantine node pads a trade id, and not an ISIN. Its kinds of statement go one past the new last. | The formats changed. | Yes. Sizes, counts and timing are the same. |
| The cramped feed has stretches, and no spilling | Spilling is gone. | Stricter: the same seed, five sizes of stretch, and exceptions too. |
| `FuzzVolume` passes over a volume whose first key is empty | The format changed. | Not quite, for such a volume is parsed and not encoded again. Every other is. |
| The replay passes over all of a reader's earliest reads of a divided workload (not listed by its author) | It is a new feature. Shares open an account by degrees. | Yes for an undivided workload. For a divided one, reads from before the opening balances are not judged. |
| Pinned hashes and bytes, the first invalid outcome, `Salt` and `Side` beside the terms, and planted bugs that follow moved lines | The formats or the code changed. | Yes. `TestChoicesArePinned` gains a book, so that it still pins the deep search. The reader ran the planted bugs of the simulator and the audit, before holds came, and all were caught. |

These came later. Four of them follow a failure, and in each the test or its model was wrong.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestRowsWaitForALockThatAnOutageKeeps` lets one cycle settle before it pauses TitleNet | Yes. It hung in its set-up. The council had not heard of the seller's bonds, so it locked no cash, and nothing promises that it would. | Yes. The outage, the times and every assertion are the same, and the lock must still be seen. |
| `TestANodeThatIsCutOffStopsBeingReadyWhenItsPeersReportsLapse` cuts the link after the reports of that instant | Yes. Peers at rest report once a second, and the cut raced them. When it won, the node stopped being ready a second sooner, which is the safe side. | Yes. Both bounds are the same, and the later cut is the harder case for the one that matters. It passed 40 runs of 40. |
| The simulator's model calls a mandate a forgery if nobody signed it and its terms are impossible, though its number is old (seed 177 again, with holds) | Yes. The council checks the terms first, and the model called it a replay. | Yes. It is still an exact prediction, and a signed mandate is judged as before. The model takes the limits from the service's own `CheckMandateTerms`. |
| `TestUnmatchedSidesSurviveRestartsARebuildAndAMove` starts a successor for both shards, before it was first committed | Yes, by its author's account. It left a shard with four authorities, which is no quorum. | The first form was not seen. The present one leaves exactly five, among them the wiped one and the new worker. |
| The model keeps a side expired after a repair of the schedule, and leaves a held obligation untried | The first contradicted PROTOCOL.md, and the second is a new feature. | Yes. Runs without a repair or a hold are judged as before. |
| `TestSeedsWithEverything` has holds too | It is not a repair. | Yes, though its seeds now play other runs. |
| Stories compare a restored copy's effort, `tellPatiently` passes a share of 0 for venues, and `exempt` takes a bound | These follow new code. | Yes, or stricter. The old calls pass no bound. |

Read up to a78c532. The new fault test and the higher floor are this reader's own. Another reader read them, and found both stricter.

That other reader also took the changes to test/independent:

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The client sends a row again after `WAITING_FOR_LOCK` | Yes. The protocol calls that no answer. | Yes. Every row must still have its answer in the end. |
| At the end, the client sends every side without a trade id again | Yes. A later trade may match such a side, and the judge never heard of it. | **No.** A side that the service had lost would be saved anew, and not missed. |
| It sends only those that another side's acknowledgement names, and that have none of their own | This replaces the row above, and is the repair that the reader prescribed. | Yes, by the reader's reasoning. The code was not read again. The judge is unchanged. |

`TestAMergeThatCannotWriteIsNotCalledDamage` tested a function that is gone. `TestOnlyDamageToAnIndexAsksForARestart` makes real merges fail with its four errors and five more, and
`TestTheExitCodeGoesByTheCauseWhoeverMetIt` checks the codes. One case is reversed on purpose: a malformed volume now gives 1, since no restart repairs it. A second reader found that right, and the rest stricter.

Founding needs a mark, so the tests that make their own folders for a new group now leave one. `TestARetiredKeyThatIsYetToBeForgottenLetsNoNodePastItsGuard` also gives the guard 3 s of its fake clock
instead of 1 s, since a bare quorum now waits 2 s for the rest. With 1 s its two checks that the guard holds would have passed for that reason alone. A second reader found these as strict, and also
`TestABareQuorumWithOneLockedNodeSoonDecides`, which lost only its mark as a known bug.

## With members' files and answers

These are their author's own account. A second reader found them as strict, and also the two browser tests whose input took a new form.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The fakes of `TestAMandateIsAnsweredWhateverTwoAuthoritiesDo` answer a read | Yes. They panicked on one, so the test demanded "in force" from three beside two who deny it, which is [the bug](../bugs/sdk-overtaken-mandate-called-in-force.md). | Yes. The faults and every assertion are the same. |
| `offline.txtar` and `TestWhatASpreadsheetWritesIsReadAndWrittenBack` name `desk` as ignored, and the latter puts an apostrophe before an id's space | They pinned the dropping of columns, and a stray space as part of an id. | Yes. They expect the same values. |
| `withdrawals.txtar` expects "barred" for a withdrawal that overtakes its side | It expected "withdrawn" of a side that did not exist. | Yes. The late side must still be refused. |

That reader changed three more. Another, who wrote none of the code, read them and found them as strict.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `members.txtar` lets a retry say that its trade has ended | Yes. It failed if the cycle settled before the retry. | Yes. It wants the same answer and proof. |
| The test of an exponent's zeros needs a signature that holds | Yes. It pinned trust in any 64 bytes. | Stricter, by one case. |
| `TestAnAccountIsListedForAsLongAsItIsShort` expects the larger amount, with its cycle | Yes. It pinned "up to 2" for an account that lacked 7. | Yes. The figures are still exact. |

## With late cycles, the nearest cash and first payments

By somebody who wrote none of these changes. The two repairs are this reader's own. Another read them, and found them as strict.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `korvane check` lets a late cycle go uncounted | The workload format allows that. | Yes. It takes lateness from the record alone, as the format defines it. With no late cycle it judges as before. |
| The simulator and the independent judge add the cycles that the council calls late | The rule changed. | Yes. Each holds that word against its own sight of cuts and commits, and demands the exact cycle of a rejection. |
| The independent judge demanded the nearest cash in every version | **The new one was.** It would have failed a right match in version 1, and passed a wrong one. | Now yes. It goes by the version, and takes either rule only where the record cannot tell. |
| The hostile book's test was pinned to version 1 | It holds cycle 1 open past the next cut-off, so version 2 rightly carried the book on. | **No**, for today's rules had lost the test. It now runs in version 2, with the same first cut-off, book and assertions. The second cut-off is ten minutes later. |
| The tests of retention, of many days and of governance foresee late cycles | They counted them as tries. | Yes. Each still expects one exact outcome. |
| The test of the account limit runs in version 1 | The rule changed. | Yes. Version 2 has its own, with more steps. |

## With the simulation of whole nodes

These are their author's own account. A second reader, who wrote none of the code, found each as strict. All are in test/independent, but for the last.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The judge demands lateness only from protocol version 2, and forbids it before | Yes, for a network that switches. | Yes. Runs on real processes start at version 2. |
| A run need not come to rest, nor a motion be enacted, after a note that the fault budget was exceeded | It is a new kind of run. | Yes. Only a simulated fault writes that note. |
| A motion to switch the version need not be enacted by the next cut | It also waits for every node. | Yes. G7 has rules of its own, and the run waits for the switch. |
| The last reads skip sides if none was sent, and the new venue if it was never admitted | They took every actor for granted. | Yes. A run on real processes has both. |
| The adversary forges no "other venue" where there is only one | Yes. It reported a true batch as a breach. | Yes. Its own test has several, and demands that this attack is made. |

`TestOnlyAFoundersFirstJoinAuthorisesFounding` keeps its two joins and their checks, and has three more after files are removed. The SDK's fake authority can now also list a petition.

`TestEntriesTooLongForTheLog` failed once on an overloaded host: "the log of titlenet has no entry that was too long for it". Its one cycle had settled all 66,000 trades, but the test looked at the log only after a backlog of 64 empty cycles,
and by then three replicas had pruned up to block 390. It now looks for the same entries before that backlog ends, and fails if they never come. Its load, faults and later steps are unchanged.

That reader went through every changed line of the existing files of test/independent, and found four changes that were not listed.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 59962e3e: `TestSimulatedSeeds` plays 11 seeds, not 16 | No reason is given. | **No**, by five seeds. It hid no failure that the reader could find: seeds 12 to 16 pass at 5af82698. The test is new since the last release. |
| 59962e3e: before a switch, a council process that has retired a worker is restarted | Yes. The runbook says that a switch waits until then. | Yes for what is promised. No run shows that wait. Runs that start at version 2 are unchanged. |
| The clerks wait for the last tries, and then for the last cycle | The rule changed: a late cycle is no try. | Nearly. That is two waits of two minutes where there was one. The market keeps one. |
| Exit code -2 is no crash | It is the simulation's power cut. | Yes. No real process ends with it. |

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` gave up waiting for history to be archived. Its set-up moved the clocks by a whole day of 48 cycles at once, nine times, so in version 2 every cycle was late,
no failing trade was ever rejected, and the first day rightly stayed open. Each day's last three cycles now pass singly. The days, the number of cycles, the business, the readers and the limit of 5 s are unchanged.

A second reader found that change as strict, and also the one to `TestEntriesTooLongForTheLog`. Both were judged by reading.

`TestGivingUpARefreshLeavesTheHeapSound` could never fail, and never showed its bug. `TestUnwindingRevivesNoDeadArgument` replaces it, and shows the bug in every run. `TestSimulatedSeeds` plays its 16 seeds again.

`TestReadsNeverGoBack` failed once under the race detector on a starved host, after 9 s: "read version 28, not 25". Version 28 is a true and later answer. The test counted on Bob's asking only the two replicas that lag,
but a call that takes 3 s is hedged whatever the test sets. That step shows that Bob is not held to Alice's write, so all four replicas now lag during it. If he were held to it, he would get no answer.

A second reader found no product code changed from b7fde309 to 4bb92b09, and these tests as strict: with one floor planted for all handles, `TestReadsNeverGoBack` failed at Bob's read, and the new test of unwinding, which like the old only reports, crashed five times of five, and never in five with a plain return or with its argument kept alive.
By reading, the harness's new limit and that of `.ci/race` skip nothing and change no test's own limits, timing, workload or seed, and the first three places never close, though tests now get less chance load from each other.
That reader did not see the core dump or repeat the runs with a panic or Go 1.27.3, and notes that the first crash's cause is inferred, so that "the SDK had no part in it" is shown only for the second.

`tellQuietlyWith` also keeps its genesis alive until it returns, which changes nothing that a test sees.

`TestEachPartHasItsOwnMessagesUnderTheTrade` wanted a part's trade id in `AcctOwnrTxId`. It now wants `NONREF` there, and the trade id in `CmonId` ([why](../bugs/confirmation-under-anothers-id.md)). `hurry` in the consensus tests became a method that two tests share, with the same limit and faults.

`TestAHeldCutTakesNoRowAfterItsTimeForAcceptance` is pinned to version 3, whose claims reach 32 cycles. `TestTheLogShowsTheTimeForADayOfMissedCycles` checks both sides of version 4's reach. `TestAnAuthoritySaysInAdvanceHowMuchOfABacklogIsServed` now tells its authority of the 137 cuts that its comment always named.

`TestTheCouncilHoldsNoCallback` passes over the types of package protocol, and now also over the council's two other names for `protocol.Network`.

`TestAByzantineReplicaCannotMoveTheTimeOfFinality` wanted a time after any three readings. It is kept for version 3 under that name with `InVersion3`. The test with the old name now runs under [version 4's rule](../105-disputed-times.md), with the same bounds on the time, every choice of the last reading, and an outage besides.

`TestBrokenCallsPanic` wanted netting to panic on an obligation with no quantity, which is now a payment alone. It wants that of one with neither amount, and of one with a negative quantity. `TestChangingAnyTermIsAConflict` changes the kind together with the cash, since neither can change alone. The oracle `checkFairToOthers` has two more clauses, which apply only to an obligation with an amount of zero.

A newly started council now [confirms nothing to members until it has heard a ledger](../100a-a-newly-started-council.md). `TestAMembersCounterfoilStopsAGroupThatHasGoneBackOutOfReach` restarts a council out of reach and then needs a counterfoil, so in those cases it now takes a ballot's. Its faults, times and checks are the same.
`TestAGroupThatHasGoneBackConfirmsNothingOutOfReach` became `TestACouncilThatHasGoneBackConfirmsNothingOutOfReach`, and asks all seven authorities.

From version 4 a beneficiary's draw on other terms is [`RESERVATION_DIFFERS`](../bugs/partial-release-called-unknown.md). The row "Bob draws more" in test/hostile and the judge of test/independent now want that, and the council's two such cases moved to a test of versions 3 and 4.
The side in `TestATradeThatIsRefusedForAFutureDateCanBeCancelledForGood` that wanted `FUTURE_TRADE_DATE` moved to `TestASideOfATradeThatWasCancelledEarlyIsARetryOrAConflict`, which wants that of version 3.

[The seal](../103-the-seal.md) replaced the rule that a restored gateway answers a replay as it did at first. The tests of that rule changed as follows.

- `TestReplays` is `TestRestoredFolders`. Each day is played as before, and its replay must now be `unknown FOLDER_LOCKED`, with nothing logged and the trades unchanged. Where an older folder stood for another desk, a real second folder does. So it is in `TestGateways` (two parts), `TestNothingIsCancelledThatCanStillArrive`, `TestAGatewayHeedsTheVetoesOfAnotherDesk` (both had `AnOlderFolder` in their names), the four other tests of replays in test/watch, and the clerk's `payAcrossARestore`.
- `TestAGatewayKeepsToTheFirmsIntent` keeps its seed and faults. At the restore it says every word to the older copy, wants `FOLDER_LOCKED` for each, and goes on with the latest folder. Its judge has lost all its excuses for a restore.
- The seven tests of the notes themselves in internal/tools/gateway went with the notes, and the three expected failures became cases of `TestAFolderThatHasGoneBackOnlyServesReads` and `TestRestoredFolders`. `TestNothingIsSignedOrAnsweredUntilItIsSealed` says for every kind of call what they said for some.
- The gateway refuses versions 1 to 3, so its two tests with old ledgers are gone, and `TestVersionOneInYen` is `TestAGatewayInYen`. `TestOldGatewayFoldersHoldWhatTheyDid` has no council, so it reads the stored results from the folder.

Payments without `--id` now take their ids from their terms ([104](../104-payments-by-their-terms.md)). The payments in `TestScripts/repeats` moved to `payments`, where each repeat exits with 9 and not 0 or 8, and its last case uses a side.
`flags` wants 5 for a payment without an id that reaches nobody, and `offline` gives ids to keep its 4. `TestAResultInADrillEndsNoOrderOfTheRealNetwork` gives the drill a folder of its own.
The paying clerk of test/independent draws a new amount in each round, wants 9 for the same line, and makes the second payment by the advice. Its buyer's sese.023, and that of `stockClients`, now ask for their tolerances.

`lacked_for_all` is gone ([108](../108-what-to-deposit.md)). `TestAnAccountIsShortByWhatAllItsTradesLack` went with it, and `TestArrearsNeedWhatMakesThemSettle` has its case with a remainder. The console's tests read the column under its new heading.

[Only adjacent releases run side by side](../110-the-ground-of-version-4.md). The rolling test starts from 68e3ceba, on a genesis of version 1 and of 3, with its faults and limits unchanged. It has ten more cycles of load, for an outage that leaves a queue, and so takes the place of `TestWhatTheReleaseHasQueuedSettlesUnderTheLatestVersion`.
`TestTheFirstReleaseGetsNoLinksAfterASwitch` is now the last step of `TestAnOutdatedReleaseIsRefusedAndItsNetworkUpgradesAllAtOnce`. The tests of workers of 49ec826 and of `NAME.moved.json` now want the refusal and one file.
`TestAFalseExcuseFailsTheAudit` is pinned to version 3. Property tests have a fixed seed, and test/hunt draws others.
The independent judge wanted each cycle's share of value. It now wants none in a cycle of version 4, the exact share before the switch, and either for an older cycle that is read after it. It judges every answer, where it judged one for each cycle. `TestAMembersBoundShowsADryMarket`, an expected failure, became `TestOnlyOperatorsSeeADryMarketInTheBound`, since promise 11 no longer gives members a bound.
From version 4 mandates have [allowances](../102-allowances.md), and nothing new is queued.

- The tests of queues now run on version 3, unchanged: the council's that use `roomForOne`, those of `later_test.go`, `patience_test.go`, `standby_test.go`, `returning_test.go` and `queued_outlook_test.go`, the audit's of `awaiting_test.go`, `mandates_test.go`, `queues_test.go` and `twice_test.go`, and every fourth seed of dusk. `TestSeedsWithVenues` has a twin on version 3, which alone expects queues and trades that are counted beside an unsettled cycle.
- The expected failures of six bugs in queues became tests of version 4, in the two files `allowances_test.go`. A trade behind a flood must now be rejected in its first cycle, where the old test wanted it never rejected.
- The books of `TestManyDaysWithEveryFeature` follow allowances, exactly, in place of queues. `TestLimitsAreCountedAlikeAfterARestartAndARebuild` wants the allowance to cover its trade, and has a twin on version 3 that wants the queue. So has `TestBothSidesSeeWhatIsLeftOfAMandate`, whose last trade now fits beside what the cycle before leaves open.
- Two tests of intake give their mandates an allowance, and want what they did. A case of `TestACutNearTheEndOfADayWaitsForWhatAnOutageHasHeldUp` wanted no wait early in a day, and now wants the 10 s for revocations.
- The judge lets an open amount pass the limit by one limit for each disturbed cycle, if the mandate has an allowance.
- `TestTheAgeOfAMandateOutlastsARestart` went with the file that it tested. The test of outage-revocation-ends-later-mandate is unwrapped, and no longer waits for that file.

## The second reading of the changes since 68e3ceba

A model that wrote none of the code read every removed or changed line of the tests, of test/independent, of the commands' scripts, and of the harness and the checker.
It found no fault test whose seed, timing or limit was changed to make it pass, no new skip, and no changed fixture. Its verdicts are by reading, and it ran each test that it changed.

| change | listed above? | as strict? |
| --- | --- | --- |
| `AcctOwnrTxId`, `hurry`, `TestAnAuthoritySaysInAdvance…`, `TestTheCouncilHoldsNoCallback` | yes | Yes. `hurry` opens the same nodes, and keeps its 15 one-way delays. |
| The held cut and the time of finality, pinned to version 3 | yes | Yes. Each has a twin under version 4. |
| `TestBrokenCallsPanic`, `TestChangingAnyTermIsAConflict`, `checkFairToOthers` | yes | Yes. No sale is excused. |
| The helper `counterfoil` takes a ballot's | yes | **No.** It did so for a ledger too, which must never wait. It now does so only for the council. |
| `TestACouncilThatHasGoneBack…` | in part | Stricter while the ledgers are away. It also waits, before the kill, until both ledgers have the head. Without that, the one that lacks it could come back first, which the rulebook does not promise against. |
| `RESERVATION_DIFFERS`, the side of a cancelled trade | yes | Yes. In version 4 the judge takes `UNKNOWN_RESERVATION` only from a request that raced the reservation. |
| `TestRestoredFolders` and the other tests of replays | yes | Nearly. `aWordThatWasOverStaysSo` read no trade afterwards, and now does. The last part of `aWordOnWhatWasUnsentActsOnce`, the second day of `TestAReplayedRevocation…` and one refusal in `aPersonReaches…` went, since only a restored folder that acts could meet them. |
| The clerk's `payAcrossARestore` | yes | **No.** A run that ended with any "unknown" passed it. It now wants `FOLDER_LOCKED`. |
| `TestAGatewayKeepsToTheFirmsIntent` | yes | Stricter, with the same seed and faults. It never unlocks, so only scripted tests go on from a restored folder. |
| The notes' tests, the gateway's old ledgers, `TestAGatewayInYen`, `TestOldGatewayFolders…` | yes | Yes, for the code that is left. No test now has a gateway answer from a frozen folder. |
| `repeats`, `payments`, `flags`, `offline`, the paying clerk | yes | Yes. Every case has an exact exit code, and the balances are still checked. |
| `TestAResultInADrill…` | yes | **No**, and nor is the product. A drill whose genesis is in the same folder now ends the note of an unanswered draw or release. Its repeat is then refused where it had the first answer, and nothing happens twice. The guide now asks for another folder. |
| `lacked_for_all` | yes | Yes. Both rules of exclusion are still played. |
| The rolling test | yes | Yes, for the last release. Its load is longer, and its limits are the same. No test on real processes now takes a queue of version 2 to the latest version, and today's nodes make no earlier switch under its faults. |
| `TestTheFirstReleaseGetsNoLinksAfterASwitch` | yes | **No.** A link that came and went only restarted the wait. Any link fails it again, as the old node sees it. |
| `TestAFalseExcuse…` is pinned to version 3 | yes | **No**, by design: version 4's audit lists an excuse and does not search. The audit's page said so, and the rulebook now does. |
| Fixed seeds for property tests | yes | Each run is, but CI no longer tries new cases. That takes test/hunt. |
| The share of value, and the members' bound | yes | Stricter for the share. The bound's test follows a promise that was withdrawn. |
| The tests of queues on version 3 | yes | Yes. `TestATradeThatIsSavedWhileACutIsHeld…` is not about queues, and runs on version 4 again too. |
| `TestSeedsWithVenues` | in part | **No.** It no longer demanded four situations that have nothing to do with queues. It does again. |
| `TestAnOutageCostsNoTradeAndPassesNoAllowance` | no | Looser than its twin, as the rule is. It drops the trades that would be over anyway, and allows three limits more than the outage's whole cycles. The audit that follows counts exactly. |
| The six expected failures of queues, the many days, the two tests of intake, the judge's allowances | yes | Yes, under the new rule. The many days have a cap of 1, and no longer run a queue. |
| `TestRepairsUnderTheRulesOfARealNetwork` asked as version 3 does, in place of version 2 | no | **No.** It now asks both ways, with the same seeds. |
| The tests of longer-cycle-refuses-early, sweep-leaves-funds-idle and settled-share-tells-amounts are unwrapped | no | Stricter. The sweep's moved to the audit's package. |
| `TestEveryReasonIsDocumented` is gone, and the list of known bugs is checked both ways | no | Yes. The table of reasons is generated, and test/manual fails if it is stale. |
| `theNetworkIsDown` wants `NOT_SEALED`; the page's `fits` waits | no | Stricter, and as strict. |
| The harness judges a record after a failed replay | no | Stricter. Unfinished work still fails. |
| `--low-prices` in `venue_files`, the cap on what stays open, the pages' budgets | no | Stricter. The judge and the many days excuse a rejection at the cap, and the judge forbids an acceptance beyond it. |
| The gateways' test of free deliveries, and the council's tests after its packages moved | no | Yes. Only their set-up changed, and the first now reads both parts. |
| Planted bugs in lines that moved | no | Yes. Each is the same bug. |

One change touched no test's text. Every test that names no version moved from version 3 to 4, and the independent check switched only from 1 to 2.
So no market under random faults ran on version 3 or left it. `-switch 3` now does, and so do two in three of the new simulated seeds that switch.

`TestAWaiterBehindAHaltSettlesAfterTheLaterTradeThatHasItsRoom` is about lending a queue's room, and is pinned to version 3. `TestATrialsTradeIsVoidOnACopyOfItsFolder` sent its trade before any node listened, on a busy host, and now waits for one. The model that read the others found both as strict: neither changes a fault, a limit or a check.
That reader then corrected the judge for such a switch, after [a run that failed](twelfth-hunt-promises.md#finds). That change has had no second reader.
That reader then corrected the judge for such a switch, after [a run that failed](twelfth-hunt-promises.md#finds). It also had the driver of a disaster ask every node of a group for the handover, with the same limits. Those two changes have had no second reader.

Two tests were changed after they failed in [the second full run](first-full-run-of-version-4.md#the-second-run): `TestLimitsAreCountedAlikeAfterARestartAndARebuild` and `wantNoLinkWithItsGroup`. A model that wrote neither read the first attempt, and both now follow its advice.

From version 4 a proposal's tree lists an open obligation only in its first cycle and its last ([113](../113-failures-off-the-path.md)). Seed 709900149 of the simulation failed on the old rule.
The judge's "a commit says whether anything was left out" now asks for exactly that in version 4, with no doubtful case, and is unchanged for earlier versions. The audit's planted early last day moved with its line. Neither has had a second reader.

Reads are no longer held as a flood, but [rationed](../123-the-readers-share.md). `TestOnlyAFloodOfReadsGivesWayAndOnlyBriefly` is replaced by the tests in apiserver/readers_test.go, which bound what any crowd has until a cycle is settled.
The tests of unread responses give their scheduler so many cores that no call waits for its ration. Neither change has had a second reader.
[One more try](../120-one-more-try.md) replaced the wait for funding in version 4. These changes have had no second reader:

- Pinned to version 3, with new ones for version 4 in `reprieve_test.go`: six tests of waits in `council/outage_test.go`, two histories in `audit/outages_test.go`, `TestTheCutOfALastTryWaitsForTheTimeThatIsOwed`, and the last try in `TestAThirdAttemptCommitsThoughNodesAreKilledOnTheWay`.
- `TestABacklogSparesNoTradeOfADefaulter`, the many days' books, the governance tests' `timelyFrom`, `korvane check` and the independent judge count the extra try. The judge counts it exactly, and no longer excuses an abort by an earlier cycle's outage.
- The scene of dusk expects a revocation to beat a thief only after an outage that is as long as the wait for it.

`TestACycleSettlesThoughAReplicaStopsReadingTheCallsForALongReceipt` is pinned to version 3, with nothing else changed. From version 4 its receipt comes [in fragments](../114-long-locks-and-the-conclusion.md), so it would make no call. That has had no second reader.
[A rebuilt node is ready before it has the archived days](../126-recovery-and-old-days.md). The ten tests of the opposite rule, in `replica/unfetched_test.go` and `unrepaired_test.go`, are replaced by the two in `olddays_test.go`.
The tests of `may-destroy`, of `status` and of the alert are as they were. The simulation's last export is now a daily one, and is audited twice. None of this has had a second reader.
`TestOldDatesAreForgottenAndStillAudited` is pinned to version 3: under version 4 its unpaid trade was still carried in cycle 8. `TestNothingActsTwiceAfterOldDaysAreDeletedOrABackupIsRestored` forgets and archives under version 4, without a failing trade.

## The reading of finality, repos and closing states

A model that wrote none of it read every test and judge that was changed from 1ac4d928 to b58654cd, but not the benchmarks. It is the second reader of the paragraphs above that begin with version 4's tree.
Its own repairs only add demands, and nobody else has read them.

| change | as strict? |
| --- | --- |
| Six tests of waits are pinned to version 3 | Yes. Three had no twin in version 4: the two of a trade that is saved before an overdue cut, and the slow backlog. They have now, in `reprieve_test.go`. |
| Two of the audit's histories are pinned | Yes, but neither had a twin. The outage in a commit's block now runs on both versions, and a dated trade meets an outage to the end of its day under version 4. |
| `TestTheCutOfALastTryWaitsForTheTimeThatIsOwed` | Yes. It runs on both versions. |
| The third attempt's last try is pinned | Yes. **It has no twin:** under version 4 its kills would make that try no last one. Its first try runs on version 4, and `TestWordOfAnOutageAbortsOnlyAnAttemptThatWouldReject` has the last, with no kills. |
| The deaf replica is pinned | Yes. **It has no twin on real processes,** though version 4 still calls for a receipt of over 6 MB, or with a false fragment. That call is the same code, and `fragments_test.go` shows that it is made. |
| The story of forgotten dates is pinned | Yes, but it had no twin. It now runs on both, with four more days for the extra tries. |
| `korvane check` counts the extra try | **No.** It let any number of disturbed cycles pass as no try. It now allows a trade four. It still takes the service's word that a cycle was disturbed, which only the independent judge checks. |
| The independent judge, the many days, `timelyFrom` and the defaulter's backlog count it | Yes. The first two count exactly, and the judge's rule for aborts is stricter. |
| Dusk expects a revocation to win only after an outage of 10 s | **No, as the rule is not.** A revocation from any outage was to beat the backlog, and a blip was to delay no cycle. Below 10 s both cannot hold, and the blip was chosen. Nor is the hold kept to a missed cycle: 10 s of absence bring it. The rulebook was true, but did not say what a shorter absence costs, and the changelog still had the old rule. Both say it now. |
| `TestPulsesTellOfALogThatStandsStill` lost the end of its longest line | **No.** What was cut off is what changed: a fourth stall of a second in a row is taken for load. The line is back, with that answer. |
| `awaitHeadSaved` reads two slots; `cover_test.go` | As strict, and stricter: a confirmation may now take no time at all. |
| The fork tests | Stricter. The fork also holds a live trade, and only no answer will do, where any error did. |
| `readers_test.go` | Yes, under the new rule. The same callers never wait, and what a crowd gets has both bounds. A read may now wait 5 s, not 750 ms. |
| The tests of unread responses have no ration | Yes, for responses. With the real ration two of them fail, as their calls are still waiting when the test goes on. Nothing tests that a waiting read holds its request's memory, which a league could already fill by sending slowly. |
| `FuzzRead` exempts sese.020 and sese.030 | **No.** It asked nothing of those. A change must now have a kind and a target, and no side. |
| The planted last day moved | Yes. It rejects a day late, not a cycle late, but first departs from the rule in the same commit. |
| The judge's rule for a tree's exceptions | Stricter in version 4, and the same before. |
| The judge knows repos | Yes for other trades. Every pass of its load now reads repos, so only test/upgrade has a caller that does not. |
| The judge excuses a thin line's backlog | Yes. The excuse ends with the backlog that the simulator measured, and has its own test. |
| The ten tests of unfetched days are deleted | The rule was reversed on purpose. What `may-destroy` and `status` say is still tested. |
| Two alerts are not raised by a fault | They are new, and promtool tests their rules. No test scrapes `korvane_archive_free_bytes`. |
| The test of deleted days exports before the deletion, not after | **No.** No test now begins an export after a deletion, which the runbook promises. The test backdates even the files that its last closing state needs. By reading, a real file outlasts that state. |
| Other changes | Yes. They follow new signatures, or add cases. |

`TestAWriteGoesElsewhereAtOnceIfItsNodeIsAwayAndMostAreNot` needed its sound nodes to answer within a second, and now waits for them. `TestReposGoThroughGateways` still needs a repo to open within 20 s of real time.

No test had repos, motions, extra tries, a lack of places, mends and the switch in one history, though a tree that differs at the commit would stop every authority.
`TestMixedHistoriesWithOutagesAndMendsPass` has. Some 330 seeds found no difference, 100 of them with the switch.
`TestOpenRingsTakeFewStepsAndSettleNoLess` failed, and its author made its market more skewed, allowed a point of value, and a third of the steps in place of a quarter. A model that had written none of it read that: **it was not as strict, and the first test was right.**
`TestOpenRingsSettleNoLess` has the first market again, beside the skewed one, and allows no loss at all. It passes since [the search is run too](../112-knots.md#winning-the-value-back), so it cannot keep the limit on steps.
A third of the steps, and half a point, are now asked of the skewed rings within an ordinary market. That reader wrote these two tests, and they have had no other.

[The thirteenth hunt](thirteenth-hunt-promises.md#finds) changed the independent check in two ways, neither of which has had a second reader. A thin line's fault now lasts until its backlog has arrived, so the rule that a calm cycle is not disturbed excuses that much more.
The driver also waits for the close of a repo that only its last repeats have saved.

A further model, which had written none of them, read the last changes:

| change | as strict? |
| --- | --- |
| `TestAnOvertakenRevocation…` finds the revocation with the time that it signs | Yes. Its assertions are unchanged. |
| `TestNoHistoryIsMovedToAnEmptyStandIn…` refuses a folder with one stray blob | Stricter. |
| The driver waits for a repo's close | Yes. |
| A thin line's fault lasts until its backlog has arrived | Looser, with reason. The excuse has no cap, so a node that floods a thin line lengthens its own. That is still to be mended. |
| `TestOpenRingsSettleNoLess` | Yes on value. It has no limit on steps. |
| The test of rings within an ordinary market | No. It allows a third of the steps, and its half point of the whole book is about 1.4 points of the rings. |

## Tests that could fail on a slow host

| change | why |
| --- | --- |
| `TestBugsThatAllNodesShareAreCaught` plays its histories one by one, and stops at the first that shows the bug | It played all 19 for each of 51 bugs, within `go test`'s ten minutes. At idle priority on a slow host, one ran out of them. The bugs, the histories and the words are the same. |
| The simulator's planted bugs have no time limit of their own | The same ten minutes applied. |
| `TestMemoryGoesByTheBookAndNotByWhatWaits` weighs with the world stopped | A collector that runs beside the program counts what is allocated meanwhile as live. Its limit is the same. |
| The command's scripts that start a network are long tests | On two cores they ran one at a time, and took the package past ten minutes. |
| `test/long` no longer repeats the quick tests of its packages | CI ran each of those twice, and a third time with the race detector. |
| The gateway's tests of a locked folder first make the authorities' records lapse | A restored folder now catches up. Their assertions are the same, and new tests play the same stories with the records there. |
| `TestAGatewayKeepsToTheFirmsIntent` has two gateways on their own folders, and goes on from restored ones | It showed that a restored folder was locked, and then went on from the latest. Its seed, stories and judge are the same, and it now restores twice. |
| `ACopyThatActsLocksTheOther` is `ACopyActsBesideTheOther`, and the independent check wants `saved` after a restore | Promise Q3 has changed. The check's books still show whether anything is paid twice. |
| `TestAnUnlockClosesWhatWasOpen` gives its last open instruction while the council is away | A folder now hears from the council before it records anything, and a locked one records nothing. |
| `TestCallsThatComeTogetherShareASeal` waits for the calls to queue, and not to be on the disk | A transaction now stays open for its seal. The limit of two seals is the same. |
| `TestCheckRequests` takes 7 for its unknown action | It took 5, which now draws a part. |
| `TestEveryCallNeedsItsOwnRight` lists `AcceptRedemption` | It takes any call that it does not list for a read. |
| The independent judge holds a reservation's end, list and movements to what its parts have left | It went by the amount that was reserved, which is the same for one without parts. |
| `TestOneMemberCannotHaveManyCyclesIndexedAtOnce` and the tests of `exempt` are given a network | Those shares are now counted by firm. Only their setup has changed. |
| The independent check's operators also keep a client account | It is one more item of the agenda on real processes, and in one of four simulated seeds from a million on. Earlier seeds are as they were. |
| `TestGateways/StockClients` looks for all its tools first | Without grpcurl it was skipped halfway, and left an unmatched side that failed the next part. |
| The test of rings within an ordinary market allows half a point of the rings, and a quarter of version 3's steps on the same book | Stricter. It allowed half a point of the whole book, and keeps its other limit on steps. [The knots were improved](../141-vast-knots-and-stuck-resellers.md#dealers) to pass it, from 0.69 points to 0.37. |
| Seven slow tests of `netting/search`, and `TestARepairedDraftKeepsEveryPromise`, are long tests | They are otherwise unchanged. The race detector no longer runs them. |
| `TestAFolderThatCatchesUpTakesAReplayForARepeat` sends one more repeat first, which may get `NOT_SEALED`, and then waits until the folder has caught up | A call waits only 2 s for that, and the manual allows `NOT_SEALED` meanwhile. Every repeat must still be answered, and none taken for new, the early one included. With catching up delayed by 4 s, its sixth part failed before, and now passes. |

## The reading of the changes since 8de6182f

A model that wrote none of them read every changed or removed line of a test up to d064d634, but not the benchmarks' figures. It is the second reader of the table above.
No test was deleted. Its own three repairs only add demands, and nobody else has read them.

| change | as strict? |
| --- | --- |
| `test/long` names its tests | Yes. It names every test of a long file, `go test ./...` has the others, and no long file changes a quick test by an `init`. **An older fault showed:** it looked for packages by the exact tag `long`, so CI never ran the signer's test of a key that can be wrapped out, which has `cgo && long`. It does now, and that test passes. |
| The scripts that start a network are long tests | Yes. One condition divides them, so each runs once. |
| The audit's planted bugs stop at the first history | Yes. All 19 histories remain, and one is new. A bug that does not compile now fails as such. The three that moved are the same bugs. |
| Planted bugs have no time limit | Yes, but one that hangs is now ended only by CI's own limit. |
| The gateway's lock tests let the records lapse first | Yes, under the new Q3. Every assertion stands, and eight stories also run with the records there. |
| `TestAnUnlockClosesWhatWasOpen`, `TestCallsThatComeTogetherShareASeal` | Yes. The first asks for one more answer, and the second has 51 calls for its two seals. |
| `ACopyActsBesideTheOther` | Yes, under the new Q3. Its primary was only ever refused, so one that could do nothing new would have passed. It must now sign a new trade. |
| `TestAGatewayKeepsToTheFirmsIntent` | **Stricter for catching up, and weaker in three ways.** Random stories no longer meet a locked folder, which only fixed cases now do. No word is in doubt across a restore or a change of host, which the rulebook does not promise. And a kill hits one host of two, so about half as many calls. The judge is the same, and a folder that locks itself still fails it. |
| The independent check wants `saved` after a restore | **No.** The network answers a replay with `saved` even if the folder has forgotten all, so a gateway that neither caught up nor locked passed. The old rule caught that. The check now first uses a forgotten reference for another kind of instruction, and wants `REFERENCE_REUSED`. [The runs](fourteenth-hunt-promises.md) have that bug planted. |
| The independent judge knows parts, closed days, defaults and accounts | Yes. Without those, each rule is what it was, and each new reason has a rule for when it may be given. |
| Disasters' seeds keep no client account | As before. So no recovery has one. |
| The rings within an ordinary market | Stricter. Its half point is of a smaller value, from the better of two losses, and it has a second limit on steps. `TestOpenRingsSettleNoLess` is unchanged. |
| Eight slow tests of netting are long tests | Yes. No line of a check has changed. They have lost the race detector, where `-short` had not already skipped them. |
| `TestCheckRequests`, and the vector of an unknown action | Yes. Both take the first number that is free. |
| `TestASpellingHasTheHashesOfItsRows` | Yes. Its plain rows now all have the same two parties and security, since they are spelt by number. Half have a date. |
| Other changes | Yes. They follow new signatures, or add cases. |

## A planted bug whose first finding changed

The history with repos gained defaults, and a close that falls due at midnight is now first found as "tried before its settlement date". That bug stays, under those words.
A second one makes a close due a day late, so "is not tried, though its settlement date has come" still has a bug of its own.
The three repairs of 1025a99e had a second reader: each only adds a demand or a package.

## Two hosts' rows

The gateway's `sameLog` compared two folders table by table, while either could still prune its retries by itself. `TestWhatAHostTookInAnOutageFollowsTheOthers` so failed in 2 of 192 runs on busy cores.
It now reads each folder at one moment, and compares the same tables once both are at the same change, which they must reach. None of 480 runs then failed. It has yet to have a second reader.

be96bc8b and 3c312f73 had a second reader too. The first compares the same tables, once both folders are at one change. The second allows `NOT_SEALED` only to one added repeat, and keeps every old demand.

## An attack that raced the replay's watchdog

`TestJunkIsNotKeptAndItsProposerIsReported` failed in CI at c92cd12d. Its 200 MB of junk need over 500 blocks, and took 100 s on the busy host, while a cycle settled every second.
The replay saw none of that, and gave up after 90 s without progress, just as the last junk was proposed. The test now tells it each time that the count of junk blocks has doubled.
The 90 s, the junk, and the limits on the log, the blobs, the export and memory are unchanged. It no longer demands, by accident, six blocks a second.
Its second reader had two objections, and both are met: only junk that was ordered counts, and it does not excuse a row that is unanswered.

## The books of many days did not know forward sides

Seven long tests of `test/faults` share those books, and failed in CI. The books let every side expire with its trade date. From version 4 a [forward side](../../spec/matching.md#forward-sides) waits until its trade's last day, so the nodes were right.
The books now work out each side's last day by themselves, from the spec. An expired side's counterpart must still be refused. New demands: a waiting side reports exactly that expiry, it matches however old its trade date is,
and a forward side may be forgotten only with its last day or its trade. `TestManyDaysWithEveryFeature` ends with one more cycle, in which every waiting or expired side gets its counterpart, and it fails unless a late match and a refusal both occurred.
No seed or limit has changed, but a side that still waits draws a random number, so the same seed now tells another story. The change has yet to have a second reader.

## A backlog that raced a limit

Two tests of the console begin with a day's cycles overdue, to fill its list, and gave those three minutes. An empty cycle takes 50 ms on a free host, at 8de6182f and now, and took 300 to 900 ms on a crowded one, where both tests failed twice.
We first had them wait for as long as cycles kept settling. Their second reader found that looser, and no cure, so the tests are unchanged: `test/long` now runs them before the other clusters start.

The same reader found the model of forward sides in 9d1e5740 stricter than before. It counts the refusal of an expired forward side's counterpart, but does not demand one.

`TestWritingIsNotPutOffUntilTheCutoffOfACycleThatWasCutEarly` bounds the wait of a checkpoint by the design's own most, which rose from 14 to 20 s. A new test beside it pins both ends of that stretch.
## The gateway's intent test has its three faults back

`TestAGatewayKeepsToTheFirmsIntent` keeps its seed, deal, stories and judge. [Its second reader](fifteenth-hunt.md#changed-tests) found it stricter.

- Before each restore, every word is said to a copy of the backup that cannot catch up, and must get `FOLDER_LOCKED`.
- A round without the council comes before each restore, and must leave words in doubt. Those are no longer repeated first: they are lost with both disks, and said again in order afterwards. The second restore puts back a backup that has such words.
- Each dealt kill hits both hosts at once. A further round after it kills one of the two.

`TestABackupIsLockedThoughARecoveryHasLostTheLaterSeals` is no longer expected to fail. Its council now tells of its recovery, as a real one does, and it demands more: no kind of call is answered or signed.
The gateway's `sameLog` leaves out the new table `doubt`, which like `lock` is each copy's own.

## A knock-on from a hold, and a cap on a thin line's excuse

The independent judge wanted every knock-on to be of an asset that a trade which was *left out* would have brought. [A real run](fifteenth-hunt-promises.md) had a member that was short only because its counterparty held a delivery.
The council counts that as a knock-on on purpose, and promise 11 agrees. The rule now also takes a trade that was due and that only the counterparty held. The member's own hold is still no excuse. That is looser, and [its second reader](fifteenth-hunt.md#changed-tests) agrees with it.

A thin line's backlog now excuses only as long as 1 MiB takes on that line. In 12 seeds, honest nodes left at most 420 KB. That is stricter.
The disaster seeds that leave 8 when divided by 16 now also move a client account. No seed that CI played is among them.

## A backlog amid junk

`TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp` failed once at a load of 340. The replica had caught up after 4.5 s, but 77 cycles of 1 s were overdue, and each took 1.1 s on that host.
The test is unchanged. `test/long` now runs it before the other clusters start, beside the console's two. Side by side at a load of 200 to 300, it needed 24 to 37 of its 60 s at 6f0eb9ec, and 23 to 35 at 595e46c8.
`TestChangesOfMembersAndSecurities` failed in the same minutes. Its cycles of 250 ms kept settling, but fell a minute behind, and its five minutes ran out. It too is unchanged, and now runs first.
