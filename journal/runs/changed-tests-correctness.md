# Tests that were changed with the fixes, and what a second reader made of them

This covers the changes since bfd13bc. [13-changed-tests.md](13-changed-tests.md) has the earlier ones, and those to the tests that failed now and then. Each verdict is by somebody who did not make the change.

## The independent check

The check's own keeper wrote none of these, and read them.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The doctor "a bad row spoils its neighbour" passes over calls in which every row was refused | Yes. When a forged bundle was answered first, it changed nothing, and blamed the judge for passing a true record. | Yes. It now always turns a good row into a refusal, and the same promise must break. The forgery and the subtest stay. |
| The doctor "an obligation with time to spare is too late" passes over one-sided rows | Yes. It could plant a refusal beside `kept`, which the judge did not read. | Yes, but it left two gaps, which the reader closed. The judge now objects to a refusal beside `kept` or `forgotten`, with a doctor for that. And the doctor could still pick a forgotten row, whose planted refusal was hidden in the same way. |
| `TestShortRun` removes its folder in `t.Cleanup` | Yes. The deferred call ran before the parallel doctors, and lost the record of their failure. | Yes. No assertion changed. |
| The judge takes `FUTURE_MANDATE` wherever it took `BAD_MANDATE_NUMBER` | The protocol changed. | Yes. The reader added that `BAD_MANDATE_NUMBER` needs another mandate with that number or a later one. |
| The client insists on another answer than `FUTURE_MANDATE` | No. The load sends a number that is far ahead on purpose, so the run never came to rest. | The reader undid it, and the client is as it was at bfd13bc. |
| The network's id has the three totals, a motion can set them, and a one-sided row signs its stray fields and `first_cycle` | The signed bytes changed. | Yes. They are still the check's own encoding, held against the vectors. |
| `SIDE_CHANGED` must have no `differs` | The judge let through what PROTOCOL.md forbids. | Stricter. |
| Before it asks to cancel a pair, the client sends one side again, to learn the first cycle | The request now names that cycle. | Yes. The retry is judged like any other, and the run fails if P7 is never exercised. The other twists still send no side again, so a lost one is still noticed. |
| A list of what is unsettled must leave out a cancelled trade that waits for its date in every earlier cycle | Yes. The schema leaves out each one "whose cancellation is sure to win", and the judge knew only of those with no earlier cycle. | Yes. The rule still holds both ways, and is the old one for a trade with no date. |
| The hash of a ledger's legs is made with a salt from that ledger's audit log | The signed bytes changed. | Yes. The legs are still the check's own netting, and must give the certified hash. |

The reader also went through every other doctor for a race like the first two: each alters either all answers of a kind, an answer at rest, the opening mint, or any answer that the judge
holds to the named promise whichever it is. No other race was found.

## The command line and the SDK

These were checked by reading. No test of this area was deleted.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The scripts `history`, `members`, `retired`, `shaping` and `venues` give `--trade-date` | Yes. They leaned on today's date, which a cancellation and a file no longer get, and which changes at midnight. | Yes. Every assertion is as it was. |
| `history` also makes a reservation, and runs exports that fail | No. It gained steps. | Yes. The audit's figures are still exact, and the audit now follows those failures. |
| `TestWhenACancellationIsDecided` and `TestTheCancellationOfAShapedTradeIsDecidedPartByPart` pass `false` to `decide` | No. The function has one more argument. | Yes. `false` is the old rule, and the cases are the same. |
| `badMandates` in test/hostile expects `FUTURE_MANDATE` for the highest number | Yes. It pinned a refusal that a lagging authority could give wrongly. | Yes. It still asks for one exact reason. |
| `TestOneSlowReplicaCannotHoldUpAnExport` has a timeout of 4 s, where the first case had 1 s | No evidence of a failure was kept. | Yes, in timeouts. The liar's pause and the limit of 30 are multiples of it, and the liar alone would need 500. |

## The council, netting and governance

| test | the change | verdict |
| --- | --- | --- |
| council: `TestALateCycleKeepsItsOwnRules` | One more round trip after each commit. | The old one pinned known-1. The assertions are the same. |
| `story.Run`, and so `TestWeeksOfDates...` | The round trip of each commit no longer counts among the 100. | A commit used to travel with the next lock. The limit is the same for the same history, but for one trip after a last commit, and a loop that commits nothing still fails. |
| the stories' understudy | It skips blocks with no effective entry. | Stricter: such a block must now say and change nothing. |
| the simulator's check that locks resolve | Beside a corrupt ledger it looks after every block. | The old one could miss the moment that it wanted. It is the same condition, and unchanged without a corrupt ledger. |
| the simulator's model of motions | It voids leftovers, and a governed run must meet one. | It follows the new rule, by code of its own. Stricter. |
| `cast.New`, and council's `newCalendar` | They raise the limits. | They ask for the former defaults, or as before for the largest, so the workloads are the same. |
| search: `TestChoicesArePinned` | It hashes the fields that a fit had before. | The hash is the same, and a recovered panic fails it. As strict. |
| search: `TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare` | One of the two may be named alone. | The old one knew only one cause for being named. Nobody else may be, and an obligation that fits still needs both. |
| netting: `TestHostileBooksSpendOnlyTheirOwnShare` | It also tries the exchanges. | Stricter. |
| status: `TestJudge`; test/watch: `TestStatusSaysWhatCyclesWaitFor` | The sentence covers a commit too, and the second takes either sentence. | Since known-1 a cut link may find a commit unanswered. The exit code and the ledger's name are still demanded. |

## Catching up

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp` brings the replica back after 30 s if the log is not pruned by then, and drops the three cases that always passed | Yes. It waited for junk to have the log pruned, which the fix prevents: the reader waited nine minutes in vain. | Against the bug, yes: the link and the limit are the same, and it fails with the rule turned off. But it no longer had a state sync amid junk, so the reader added that as a second case. |

## Netting's fairness and fallback

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare` lets the seller alone be named | Yes. A member can now be named for its exchanges, with no obligation left out. | Yes. No third member may be named, and an obligation that fits may be left out only if both are. |
| `TestHostileBooksSpendOnlyTheirOwnShare` also tries the exchanges | It did not look at age. | Stricter. |
| `TestJudge` has the new sentence, and `TestStatusSaysWhatCyclesWaitFor` takes it or the one about the lock | Yes. A commit now goes alone, so the cut may find either unanswered. | Yes. Either sentence must name the ledger, and the timing is the same. |

## Restarts and the disk

These were checked by reading, unless a row says otherwise.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestRefetch` is deleted | Yes. It asked that a sound log be emptied on two peers' word. | Stricter. `TestLostFirstBlocksArePutBackWhileTheNodeVotes` has its first half, and `TestNoBlockIsDiscardedOnThePeersWord` has three peers where it had one. |
| `openSigner`, `lockDataFolder` and `openCheckpoints` get a logger in their tests, and `Load` a second way to fetch | No. The functions have more arguments. | Yes. No assertion changed. |
| The test of power cuts looks its disk up through an interface | No. A second kind of fake disk shares the hook. | Yes. |
| `TestOnlyOldFilesMoveAndOnlyOnceTheyAreSafeElsewhere` says which blobs stay | No. It gained a case. | Stricter. |
| `TestARetiredNodeDoesNotStopOnOnePeersWord` posts notices under the seats' own keys | Yes. It pinned that a stranger's notice is believed. | Yes. One peer's word must still not be enough. |

## Intake

These were checked by reading, but for the last.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestAFalseBacklogWinsNoLargerShare` replaces `TestAReportedWaitCountsOnlyJustAfterAnOutage` | Yes. It demanded that an unchecked word wins a larger share. | Yes. It has the same three moments, the same minute of counting and the same outage of 10 s, and asks in all three for the 0.9 to 1.1 that the old one asked for once. It goes through the queue's own entry, where `backlog_ms` arrives. |
| `cast.New` and the clusters of test/faults, governance, hostile, netting, office and watch call `RaiseLimits(1_000_000)` | No. The defaults were lowered under them. | Yes. That gives the former limits exactly: 1,000,000 new, 4,000,000 dated, and 32,768 sides. The totals are beyond their workloads, and `limits_test.go` still sets its own limit afterwards. |
| Three tests and benchmarks call `RaiseLimits(MaxObligationLimit)` | No. | Yes. Each had raised one limit to that figure, and the totals would now have cut its workload short. |
| `badMandates` expects `FUTURE_MANDATE` for the highest number | Yes. A lagging authority cannot know that it is bad. | Yes. The row before it still demands `BAD_MANDATE_NUMBER` for an old one. |
| `FuzzParseBatch` and `FuzzRestore` moved to fuzz_test.go | No. | Yes. `FuzzParseBatch` keeps its seed and its assertions, and has more seeds. |
| Requests to cancel name a first cycle, in intake's tests, the simulator and the audit's random histories | The row gained the field. | Yes. Intake's tests assert the answers, the simulator must still meet "cancelled by two requests", and the histories take the cycle from the saved trade. |
| The same, in the audit's `withSides` | The row gained the field. | It is now. Its figures do not say why the pair is rejected, so it could lose its cancellation unnoticed. The reader made it assert the acknowledgement of the second request, which passes. |

## Peers and links

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp`, once more | Yes. It waited for what the fix prevents. | Yes, now that it has its second case. The link and the minute are the same. The three cases that went had a faster link or no junk. |
| `TestJunkIsNotKeptAndItsProposerIsReported` runs its honest nodes with no limit on waste | With the limit, most of the junk was never ordered, and the bounds were not tried. | Yes. The 200 MB and all the bounds are the same, and `lenient` changes that one number. The limit has tests of its own. |
| `TestAWipedNodeIsRebuiltOverAVeryThinLink` is the report's test, renamed, with the limits of the genesis raised | No. The default totals have been lowered since. | Yes. The history, the link and the three times what it needs are the same. `TestAWipedNodeIsRebuiltOverAThinLink` is unchanged. |
| `TestAnUnauthenticatedClientReadsTheNotice` also checks the key | No. A notice has more parts. | Stricter. |
| `TestAPeerPaysForItsPings` names the address, and `serveCheckpoint` is told its caller | No. The functions have more arguments. | Yes. No assertion changed. |

## Salts, and the last changes to the checks

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| search: `TestChoicesArePinned` hashes seven named fields | No. A fit has gained fields. | Yes. The pinned hash is unchanged, so those are the old fields, and a recovered panic now fails it. |
| council: `TestApplyLeavesNettingToItsCaller` signs its cut | Yes. It gave its two councils different entries, which no log does. | Yes. The assertions are the same. |
| test/independent reads the salts of X1 from the ledgers' audit logs | The hashed bytes changed. | Yes. It still nets for itself, and a missing or wrong salt fails the rule. It did not ask whether salts differ, which the reader added. |
| test/independent's B3 lets a cancellation be sure while its trade waits for its date | Yes. It demanded a trade that no cycle could settle. | Yes. The rule is exact in both directions, and goes cycle by cycle with the check's own calendar. |
| The planted bug "four approvals" has a longer pattern | The short one came to match a second place. | Yes. It alters the same comparison, and the reader saw seed 1 catch it. |
| The planted bug "a mandate that can be replayed" has two edits | The one comparison became two. | Yes. Together they remove what the old edit did, and the reader saw seed 2 catch it. |
| audit: the requests to cancel in `withSides` name their trades' cycle | Yes. A request now signs that cycle, and one that names another is refused. | Yes. No assertion changed. |

## Thin lines, notices and mutants

The first three were checked by reading, and the last against the history of the run that failed.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestHistoryIsFetchedOverAnyLinkWithLittleWaste` allows 1.3 times what the line needs at 0.5 Mbit/s, and not 6.1 | Yes. It put up with six copies of each reply. | Stricter. The other four links are the same. |
| `TestARetiredNodeDoesNotStopOnOnePeersWord`, once more | Yes. Its peers signed with keys that held no seat. | Yes. Both assertions are the same, and the second shows that these peers are believed. |
| `TestAnUnauthenticatedClientReadsTheNotice`, once more | No. | Stricter. It has the same two notices, and also checks the key. |
| `TestNoMutantOfATrueMessageStopsAnHonestNode` is played as `Unrecorded` | Yes. Its alarms were false. The replay has every member give the Byzantine venue a mandate, and that venue sold M0001 one unit for 24 cents. M0001 had also gained a cent, as from an accomplice's transfer. Every complaint about a balance or a read named M0001, and the accomplices ended with exactly the 23 cents more and the one unit less. Each cycle had at most 12 legs more than the record, which is four accomplices in three assets. The audit passed. | It was not, for it ignored the whole record. The reader made it hold the record to the promise on obligations again, which passed three runs. What depends on balances is left to the audit, which does not judge members' reads. |

## The harness

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| An `Unrecorded` run is held to the promise on obligations | Yes. It ignored the whole record, though only the promises on balances can raise false alarms. | Stricter. Every other run is judged as before. |

## Following handovers

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestANewcomerFollowsHandoversFromAnyAddressThatItKnows` and `TestANodeThatWasAwayFollowsHandoversFromAnyAddressThatItKnows` wait for the replaced nodes to exit | Yes. Until they exit, those nodes tell of the handovers, so the tests did not make the state that they describe. | Stricter, by reading. The same ten seats are replaced, with the same cycle and limits, and each old node must now also stop by itself. |

## Reservations, balances, liars and days

These were checked by reading, but for the last.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The tests of the council and the SDK, and the simulator's checks, name a certificate by `ReservationDigest` | The certified digest changed. | Yes. No assertion, limit or seed changed. |
| test/independent looks for a reservation's certificate under each signature that was sent | The certified digest changed. | Yes. An ended reservation must have exactly one, with the right verdict, and a read must still show a signature that was sent. |
| `TestScripts/history` lets its failing trade go a cycle ahead | Yes. It expected deposits in the balances of a cycle that may have settled before them. | Yes. Every expected figure and count is the same. |
| test/independent takes `FUTURE_MANDATE` for an answer | Yes. Its load sends a mandate that can get no other. | Yes. The line is again as at bfd13bc, and the judge counts that answer among the refusals of a number. |
| test/independent excuses a liar that passes on a token in a name for which the checker's own client has signed one | Yes. That client's tokens are for a whole group. | Not quite. It goes by the name, so an SDK's token in such a name is excused too. Every other breach counts, and test/byzantine's `TestMembersAreNotDeceived` still excuses none. It has since been made to go by the token's signature, group and node. |
| test/independent draws its liars again if a deceiver of members would be the last node of its group | Yes. That adversary asks the last node for the truth, and so would ask itself. | Yes. The numbers of liars and their attacks are the same. A seed that drew that node now deals other faults from there on. |
| `TestABatchThatIsHeldBackOutlivesTheWorkerThatStoredIt` looks in `blobs/unordered` | The copy has moved. | Stricter. It looks for the same signature, and the copy must now also go. A file that it cannot read counts as gone. |
| The simulator expects `KEY_REPLACED` of a row whose two keys were both replaced before its trade or cancellation was saved | Yes. It demanded the answer that G3 forbids. | Yes. It works that out from its own history of keys, and every other retry must get its first answer. |
| test/office's `openForMandates` starts its four minutes once it has a cluster | Yes. It counted the wait for other tests' clusters. | Yes. The same four minutes cover the start and all that follows. |
| The tests of many days call `RaiseLimits(1_000_000)` | No. The defaults were lowered after the reports were written. | Yes. That is the limit under which they first failed, and it changes no workload. |
| `TestFundingNeedsNoArchivedBatchOfOtherMembers` lacks its report's control, count of bytes, first read and second restart | No. | Yes. The count was only logged, the control could not show the bug, and the restart emptied the cache that the first read had filled. The workload and the 30 s are the same, and a second member now reads. With the lasting index turned off, the reader saw it fail. |

## Reply windows

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestANodesWorkersShareItsQueues` also waits for the windows of replies to be given back | No. There is a new counter. | Stricter. Both old conditions stay. |
| test/deaf can put off its answer (`Lurk`) | No. A new test needs it. | Yes. Unless that is set, it sends the same pings and frames as before. |

## Moves of history, and the story with sides

## Small blocks and distant links

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The tests of `Move` in blob/move_test.go and blob/unsynced_linux_test.go pass a `givesUp` that returns an error | No. The signature changed. | Yes. An unexpected call still fails, and the counts are the same. A garbled file must now also stay if its loss cannot be recorded. |
| replica/records_test.go checks the error of `doubtArchivedDays`, splits `newPast`, and uses the new name of the operator's file | No. A signature and a name changed. | Yes. `newPast` makes the same state, and no assertion changed. |
| audit's `withSides` goes on after a wrong answer to the second request | Yes. It stopped before the audit could see a planted bug. | Yes. It expects the same answer to the one row, and a wrong one still fails the test. |
| The `counter` of replica's tests also takes members' entries, and ignores those that are marked as over their quota | No. A new test needs it. | Yes. Numbered entries are treated as before, and no assertion, limit or timing changed. |
| `TestADistantPeerIsLinkedAndAnswersCalls` leaves its start to `linkedOver` | No. The test of an open bug shares it. | Yes. The round trip, the wait and the assertions are the same. |

The reader then moved that test's last two assertions, unchanged, into `waitsForAHeartbeat`, and let its relay's delay be changed. Another reader found the round trip and the assertions the same.

## The models of two former keys

See [check-two-former-keys](../bugs/check-two-former-keys.md). The author of these changes wrote this table, and a second reader agrees with each row.
`outlived` differs only for a law that was never in force for a cycle, and the model still demands one answer. `isProbe` excuses only `KEY_REPLACED`, and only for signatures that no key of the trade's time or later has made,
so it cannot excuse a row whose own bytes were acknowledged. All 30 bugs that are planted in the simulator still apply, and are caught.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The simulator's `outlived` leaves out the laws that a later amendment of the same cut replaced | Yes. It demanded an answer that G3 forbids. | Yes. It still demands one exact answer for every row. |
| The oracle of `TestEveryKindOfRowAndChangeMixed` allows `KEY_REPLACED` if both keys were replaced before the trade was saved or cancelled | Yes, in the same way. | Yes, for every other row. The seeds and the workload are the same. |
| `TestTheBalancesOfACycleHaveNothingThatCameAfterItSettled` shares its helper | No. | Yes. The steps and the assertions are the same. |

## Faults that fall before a lock

These were checked by reading, and the first two by test, as [ci-fault-before-a-lock](../bugs/ci-fault-before-a-lock.md) tells.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestCutOffsPassWhileACycleIsLocked` cuts the link before a lock | Yes. It demanded a lock that rightly is not issued while a commit is unanswered. | Yes. The cycle is now known, and no longer guessed. The first new form still had a race, which the reader mended without changing an assertion, a limit or the workload. |
| `TestALedgerIsOutOfReachPastTheDeadline` does the same | Yes. Without a lock there is no abort for the deadline. | Yes. The assertions, the deadline and the workload are the same. A deadline that passes before the partition changes nothing, for the ledger cannot take the abort before the lock. |
| `TestStatusSaysWhatCyclesWaitFor`, `TestTheConsoleOfARealNetwork` and `TestEveryAlertIsRaisedByItsFault` do the same | Yes. Each demanded a sentence or an alert about a lock. | Yes. Every phrase and alert is that of bfd13bc. They depend only on what the council and TitleNet have. |

## Round trips and thin lines

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The tests of peers-longest-round-trip and peers-seeming-thin-line are no longer expected to fail | No. Their bugs are fixed. | Yes. The 4 s and the 0.9 s are the same, and the second has more cases. |
| `TestCallsGoOnWhenTheRoundTripHasGrown` passes its ticks by hand | Yes. It slept, and set a counter that the link's reader also sets. | Yes. It keeps 2.8 s, adds 4.9 s, and judges each of 1,000 ticks. Its other half is `TestCallsFailOnceThePeerNoLongerHearsUs`, which demands the exact tick. |

The reader then changed three more. `TestADistantPeerIsLinkedAndAnswersCalls` set that same counter, and an echo could have cleared it before it was read. It now checks the round trip that the handshake measured,
and `TestCallsFailOnceThePeerNoLongerHearsUs` has a case for what follows from it. `TestALiarCannotHideBehindALineThatWasThin` and `TestALineThatWasThinIsTriedWithNoMorePeersThanIncludeAnHonestOne` now begin with an overtaken reply.
That is the liar's best case in the first, and what the second speaks of and had left out. Their limits are the same.

Another reader checked those three, and ran them.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestADistantPeerIsLinkedAndAnswersCalls` checks the measured round trip | Yes. It raced the link's reader. | Yes. The call over 2.8 s is unchanged, and the new case demands the exact tick at which calls fail, where the old one tried two. |
| `TestALiarCannotHideBehindALineThatWasThin` begins with an overtaken reply | No, but its state was no longer the liar's best. | Yes. `TestAThinLineExcusesALiarOnlyForTheChunksThatItSends` has the old state, with a lower limit. |
| `TestALineThatWasThinIsTriedWithNoMorePeersThanIncludeAnHonestOne` does the same | Yes. It demanded that one silent peer be waited for alone for 16 s on an idle line, which PROMISES.md forbids. | Yes, for a reply that waits behind others. The counts and times are the same. |

`TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` is now marked as failing sometimes, and not always. It had passed by luck in 1 run of 100, which fails CI. Its line and its limit are the same.
A second reader checked that. The old mark was wrong: the order of asking is random, so the bug need not show. The body is unchanged, so the test is as strict about the system.
The new mark cannot fail CI, so it will not say when the bug is fixed, nor when the test fails in another way. Three tests that must pass use the same model, and would show a fault in it.

## What members and operators touch

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestScripts/sides` demands `too late` of the first request to cancel a settled trade | Yes. It demanded the false answer that the trade stays due. | Stricter. `requested` is now demanded of an open trade, and then `cancelled`. The request is repeated only while it exits with 0, and the second party's `too late` is unchanged. |
| The fake nodes of the SDK's tests no longer refuse a one-sided row for having no quantity | Yes. A request to cancel has none, and a real node takes it. | Yes. A trade without a quantity is refused as before. |
| `TestAForgottenDateIsNoRefusalAtATerminal` runs three more commands | No. | Stricter. Nothing was removed. |

## Days in offers, and the pairing of folders

A second reader checked the first five rows. That reader made the changes of the last two, which a third has checked: no assertion, limit or clock changed, the honest peers offer what they did before, and the liars lie about more.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The peers of replica/follower_test.go, and the adversary's invented offer, name a day | No. The message changed. | Yes. The invented offer still parses, and is far ahead in every field. |
| `TestAnOldBlockIsGivenUpThoughTheClockIsDaysBehind` is no longer expected to fail | No. Its bug is fixed. | Yes. The clock's error and the limit are the same. |
| The fixture of replica/inventory_test.go has a data folder | No. The token is kept there. | Yes. No assertion changed. |
| `TestALossOutlastsACrashBeforeTheListIsSaved` shares `missingAtStart` | No. | Yes. The helper's body is the same. |
| test/deaf greets with `korvane3` | No. The greeting changed. | Yes. |
| The same offers also name their first day that is not archived, and `heldUp` takes any state machine | No. The message changed again. | Yes. The liars now lie about both days. |
| `TestADayThatIsArchivedBeforeAKnownLossIsRepairedIsNotClaimed` shares `garble` | No. | Yes. It damages the same bytes. |

## Locks, funding and the independent check

These were checked by reading, and the second also by test.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `holdLocked` mutes ReserveLedger, waits until its log has the lock, and then cuts the link | Yes. A replica that had lost the lock could not ask for it over a link that was cut. | Yes. The state that it waits for is the same. No replica can have the lock before all are mute, and shares that are asked for again are lost as the first were. |
| `TestFundingCountsOnNoPurchaseThatIsOverTheMembersOwnLimits` demands that `short` is 1, and deposits that | Yes. It demanded 0, which was the wrong answer. | Stricter. The trades, `worst` and both rejections are the same. |
| The independent check excuses a liar only for the very auth tokens that any node must take, and the liar's report names the token | Yes. It excused any token in a name for which the checker had signed one, even a forgery. | Stricter. A breach is reported on the same condition as before. |
| `marginStorm` lifts the deadline, asks for 3,200 margins, and trades while they are tried again | Yes. The lock could end before the margins reached it. | Stricter. It had 800, and did not wait for their answers. |
| The judge allows `KEY_REPLACED` for a late copy under a venue's former key | Yes. G3 excepts only the very row that was saved. | Yes. It allows that only if the key had been replaced by the trade's first cycle. |
| `TestWhatAStolenVenueKeyCanDo` and `TestAnExportAndItsAuditAreDividedAmongHosts` try more | No. | Stricter. Nothing was removed. |

No race was found in the other users of `harness.BeforeALock`. In `TestEveryAlertIsRaisedByItsFault` the replica whose log is watched stays up, and the quorum is lost before any replica can have the lock.
`TestStatusSaysWhatCyclesWaitFor` has one more fault that falls at any moment, after which it demands "the oldest lock is". That holds between a commit and its receipt too, since a lock's age runs until the receipt.
Nor was a race found in the new tests of rows that wait for a lock, of an expired side, of a statement's CSV and of the README's first trade.

The fix of [edge-funding-past-limit](../bugs/edge-funding-past-limit.md) changed two tests of the SDK. Both gave the forecast the answers of `GetMandates`, which it no longer reads.
`TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits` now gives it those of `GetOverruns`, and the edges of the limits are left to `TestAnOutlookForetellsWhatTheLimitsReject`.
`TestFundingCountsOnNoPurchaseThatWasOverAMandateWhenItWasSaved` is no longer expected to fail, and runs on real processes.
The same fix changed the oracle of `TestManyDaysWithEveryFeature`. It demanded that funding count on trades that were over the member's own mandate, which is the wrong answer.
It still demands exact sums, with the same seed and workload.

A second reader checked all three by reading. The old oracle was wrong: it counted proceeds that the member's own mandate was to reject, against B3 and the guide. The new one is as strict.
It works out from its own books whose mandate each part passes, and leaves out that member's new trades from the venue and nothing else. So it fails a forecast that doubts too much, as for a counterparty's mandate, and one that doubts too little.
The SDK's table lost the cases at the edges of the limits with the sums that they tested. The council's test holds those judgements against real outcomes in both directions.

## Standbys that follow the log

See [sync-batch-on-stopped-workers](../bugs/sync-batch-on-stopped-workers.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The known-bug test of the stopped workers is replaced by one with standbys | Yes. It left two holders, and progress was promised only with five. | Yes, within that promise. It adds pruning and retries. It waits for each standby's copy where the old one slept for 10 s, so it does not hold the copy to the 6 s. A reader's forms that slept for 6 s passed. |
| `TestCouncilProcessesThatStartBeforeTheirWorkersKeepTheirLogs` turns its standbys on at the power cut | No, but its standbys would no longer be older than their logs. | Yes. The new form was run on bfd13bc, where four logs were emptied and an acknowledged trade became unknown. |
| `FuzzRoutes` allows three links for a shard, and not two | No. A shard now has a third process. | Yes. Three is the exact bound. |
| The judge's `barred` allows `KEY_REPLACED` for a venue's old key if the new one had the trade saved | Yes. It demanded an answer that G3 forbids. | Yes, for the key that had it saved, as a new test shows. Another reader has read that test. |
| The first test of log-6 has a new name, and a new test has its old one | No, but it had stopped needing that fix. | Its steps and its 12 s are the same. The new test fails without the fix. The reader made this change, and another has read it. That one also read its later form, which takes the settled cycle and the unserved shard from one answer. It still cannot pass unless the cycle settles while the standby is behind. |
| The judge of B4 allows for a [correction of the host's clock](../bugs/check-host-clock-corrected.md) | Yes. It took the checker's clock for the replicas'. | Yes, unless the host's clock moves by 10 ms or more. The reader made this change, and another has read it. The allowance comes from the host's clocks alone, so no node can widen it. Nor can load, for a reading that took over 1 ms is made again. |

## Tests that failed now and then

These were checked by reading. See [the runs](tests-that-fail-now-and-then.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestAFailedWriteOfLastingRecordsStopsTheNode` runs in a process of its own | Yes. Its limit also hit the files that `go test` writes. | Yes. The body is the same, and the child's failure is the test's. |
| Two tests of a node's workers send a message again if its connection was replaced | Yes. The transport may lose what a replaced connection carried. | Yes. The counts, sizes and limits are the same, and a message that a lasting connection loses still fails. Each sender must now be handled, and not only their number. |
| Four tests of many workers are no longer parallel | No. They disturbed their neighbours. | Yes. No assertion depended on those. |
| `cancel_waiting` lets the last short cycle settle first | Yes. A cancellation rightly waits for earlier cycles. | Yes. It keeps the 30 s, the trade's status still names an old cycle, and the wait of at most two minutes ends well before the next cut-off. |
| `TestChangesOfRules` stops a ledger between cycles | Yes. It waited for the abort of an attempt that could not be made. | Yes. Both probes still meet an attempt with the ledger away. The version is read again after the first probe, but a motion that was enacted early still fails the check of the fifth approval. |
| `lockCash` has a margin held before it stops TitleNet | Yes. It waited for a lock that rightly is not issued while a commit is unanswered. | Yes. The lock and the assertions are the same, and the margin is of other members' bonds. |

## The audit's planted bugs

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestBugsThatAllNodesShareAreCaught` plants the bugs of a mandate and of the dated total in other words | Yes. The text that it replaced was no longer in the council. | Yes. The first still drops only the buyer's cash limit, and the second still gives the total's rule a count of 0 for both parties. The findings that they must cause are the same, and a reader's run had both. |

## Funding beside faulty authorities

See [edge-funding-past-limit](../bugs/edge-funding-past-limit.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `throughByzantine` in test/office is split, so that several nodes can tamper | No. It could stand in for only one node. | Yes. For one node the proxy, the replaced address and the handles are the same, and no caller has changed. The tests in its file passed in a reader's run. |
| The guide says when `short` is too high | It did not say so. | No promise of the list is weaker. B3 asks that everything unsettled is counted and that the deposit is enough. Only proceeds are left out, so `short` can only rise, and never past `worst`. It does qualify the guide's own "what to deposit if every counterparty performs", which is recorded as a cost of that fix. The reader made clear that only proceeds are meant. |

## The stall after a full line

See [log-stall-after-full-line](../bugs/log-stall-after-full-line.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestCyclesSettleOnceAThinLineIsNoLongerFull` is no longer expected to fail | No. Its bug is fixed. | Stricter. The steps, the workload, the line and the limits are the same, and a stall now fails it. It can pass without the fix, so the two tests in replica are what hold that. |

Its set-up waits at most two minutes for a rebuild that the line limits, and the reader measured how near that comes. There was one run of each kind, on a host with several times more work than cores.

| run | a peer's blobs | received | the rebuild took |
| --- | --- | --- | --- |
| 4 cores, as the long suites demand | 20.2 MB | 47.8 MB | 77 s |
| 4 cores, and no standby | 20.3 MB | 23.3 MB | 38 s |
| 2 cores | 22.2 MB | 57.2 MB | 92 s |
| 1 core | 26.5 MB | | The run failed before it, for only 10 of 21 cycles had settled in two minutes. |

The history is not fixed. It grows on a slow host, probably because members send late rows again, and those are stored in further batches. The standby doubles what crosses the line, which is [a known cost](../bugs/sync-batch-on-stopped-workers.md).
By these figures the wait would run out at about 26 MB. That was reached only on a quarter of the cores that are demanded, where an earlier wait failed first. So the test was left as it is.

If that wait ever fails, the set-up is at fault, since the wait is meant to tell a hang from a slow host. A form as strict would measure the history, and set the line for the rebuild so that it is full for the same time on any host.
It would go back to 5 Mbit/s before the two authorities are killed, and keep every limit. That form was tried later, and [proved less strict](../bugs/ci-history-outgrows-a-thin-line.md#cures-that-failed).

## Days that cannot be read

See [days-claim-while-unreadable](../bugs/days-claim-while-unreadable.md) and [days-stale-list](../bugs/days-stale-list.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `missingAtStart` gives its new list the count of departures | It became so. A real start has both counts at zero, but this list shares a cold storage that has seen folders go, so it would lack every day whatever the disks said. | Yes. With equal counts it returns what it did before, and none of its callers has a partial store. When the check of the pairing was taken out, its callers failed in two tests. |
| The other state machine in `TestAListFromBeforeAMoveNamesNoDay` gets that count too | Yes. Since 34cd6b11 its list was refused as overtaken, so the step saved nothing. With the call of `removeLists` taken out, the package's short tests all passed. | Stricter. It adds one line to the set-up, and both cases now fail without that call. It passed 100 times, 20 of them under the race detector. The reader of the row above made this change. |

## The independent check's rules for overruns

The check now calls `GetOverruns`, and has two rules for the answers. No older rule was changed. A second reader asked whether either can raise a false alarm, by reading them against the load and the authority's code.

| case | can a true answer break a rule? |
| --- | --- |
| A mandate is changed meanwhile. | No. The outlook and the cycle both judge a trade by the mandates at its own place in the log. |
| A trade is over both parties' mandates. | No. Both are told. The first rule applies only beside a party without limits, and the second accepts any trade that its first cycle struck. |
| A trade's outcome was never read. | No. The rules are applied only once every saved trade has a final status from every authority. |
| A trade is cancelled or barred, or a cancellation saves it without a mandate. | No. One that is over still ends in its first cycle, and the second rule accepts each of those reasons. |
| A retry was acknowledged in a later batch than the one that saved it. | No. The first rule then asks for less. |
| A commit overtakes the read, or the council is netting. | No. The first rule leaves out the cycles up to `after_cycle`. |
| Cycles wait, and the council is level with the shards. | No. A commit makes room only for trades in later blocks. |
| A shard has passed a commit that the council lacks. | The second rule could fail now and then, but rightly, since the answer was false. The authority was fixed and the rule kept: [edge-overrun-made-up](../bugs/edge-overrun-made-up.md). |

A further reader checked that last row. With the call of `removeLists` taken out, both cases failed with "the old list counts again". With it, the test passed 10 times.

## Early cuts, and when a motion lapses

See [edge-funding-early-cycles](../bugs/edge-funding-early-cycles.md) and [edge-motion-told-wrongly](../bugs/edge-motion-told-wrongly.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestFundingListsWhatEarlyCyclesPutAtRisk` has a case with liars and laggards | No. It lacked the case. | Stricter. The other cases are the same. Only two of the seven show the early cuts, so the order of the answers cannot matter. It failed when the second read was taken out, and passed 40 times with it. |
| `TestThePageSaysWhenEachMotionLapses` has a third motion | No. It lacked the case. | Stricter. The two old phrases remain, and match whatever the browser's date is. It does not check that the other motions have no warning. This was by reading alone. |

## An outlook is given the council's height

See [edge-overrun-made-up](../bugs/edge-overrun-made-up.md). Each of the three tests passes `Finish` the height of the council whose mandates it passes. No expectation, seed or workload changed.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `finishedOutlook`, for `TestAnOutlookForetellsWhatTheLimitsReject` | No. `Finish` has a new parameter. | Yes. The council is level with the shards, so no overrun is left out. The test failed when the rule began one block sooner, and when it ignored the height. |
| `TestATallyWaitsForTheMandatesThatItLacks` | No, likewise. | Yes, by reading. It checks the open amounts and whether all was counted, and the height affects neither. |
| `check` in `weeks_test.go` | No, likewise. | Yes, by reading. Its outlook is given no runs, so the height is never looked at. |

## Three authorities that each lack a worker

See [edge-open-amounts-without-a-shard](../bugs/edge-open-amounts-without-a-shard.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestFundingIsAnsweredWhileThreeAuthoritiesEachLackAWorker` shares its kills with the test of that bug | No. | Yes. The same workers are killed at the same step. The new test failed for its stated reason in 12 runs of 12. |

## Days that are skipped

See [ci-days-lost-in-a-kill](../bugs/ci-days-lost-in-a-kill.md). This was checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `skipTo` waits until the authorities have saved their running dates | Yes. It counted on days that a kill may lose. | Yes. It only adds waits. |

## Two pages, and a dismissed worker's port

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestACycleSettlesWhenItsReceiptTakesTwoPages` waits until 32 cuts are overdue | Yes. It forbade an abort that promises 8 and 10 call for. | Yes. The receipt still takes two pages, and the assertion is the same. The reader noted that a stall of half a second at the start could still let one balance check in. |
| `TestCallsFollowAShardFromWorkerToWorker` keeps its dead workers' ports | Yes. Another test's node could answer there. | Yes. The assertions are the same. |

## Handovers in the SDK's tests

See [sdk-retired-figures](../bugs/sdk-retired-figures.md). These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `retire` makes its chain with `handover` | No. Other tests need the same steps. | Yes. The epoch was the seat's number, and is now the chain's length, which is the same there. Keys, addresses and signers are as they were, and an issuer consents only for a ledger's seat. |
| `TestAnOpenAmountThatIsTooLowIsNotCalledComplete` gives its answers in a list | No. The function takes a list now. | Yes. The cases and the assertion are the same. |

## Open amounts, funding's doubts, and the liars' requests for chunks

These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestOpenAmountsAreReadWhileThreeAuthoritiesEachLackAWorker` is no longer expected to fail | No. Its bug is fixed. | Stricter. It has the same 10 s, and demands the exact sum. A read that lags could give that sum before the last trade is judged, so it may miss a trade that is wrongly counted, but cannot fail by that. |
| The liar of `shares` finds the flag that asks for a hash by parsing | Yes. It read another flag. | Stricter. It now gives the hash and the chunk that fit each other. |
| The requests for chunks in `noise`, in the catalogue of every kind, and in a seed of `FuzzPeerTopics` | Yes. They no longer parsed. | Stricter. They ask for the same stretches, and now reach the handler. |
| `TestFundingWhatIsAskedForSettlesEverything` and `TestFundingCountsOnNoPurchaseThatIsOverTheMembersOwnLimits` name one more field | No. | Stricter. All earlier figures are the same. |
| `TestFundingNamesTheCutoffThatItsNeedsAreFor` shares its helper | No. | Yes. The assertions are the same. |
| The SDK's fake nodes serve mandates, and `TestAShardThatIsBehindItsLastHolderDoesNotSayWhatIsSavedSoFar` has one more case | No. | Yes. Both only add. |

The fixes of api-light-callers-keep-their-places and days-silent-restore changed no existing test.

## The check's former leaders and releases

1b05f800 and fffc4385 each let `korvane check` pass records that it had failed. A reader who wrote neither found both right.

- **Former leaders.** All 271,453 schedules of up to five faults, on the leader and on one numbered replica, were played on a model of the cluster with every choice of leaders. The check never expects more replicas than surely run.
  It expects one fewer only where a numbered replica is both paused and killed, and then started without a `resume`, and it did so before this change too. Two new cases in `TestBrokenRecordsFail` show that a missing replica still fails.
- **Releases.** The replay holds an event back only for a reservation (`newEvents`), and the check now asks the same. A release that is sent before its reservation is answered still fails.
  A new case shows that a release which names a deposit fails if it was applied.

## A watch and its retired replicas

See [sdk-watch-loses-seats](../bugs/sdk-watch-loses-seats.md). This was checked by reading and by test.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestAWatchTurnsFromRetiredReplicasToTheirHeirs` has a context that is cancelled, in place of one with a deadline | Yes. The nodes could end the retired streams at the deadline, and so do the fix's work. | Yes. It ends at the same time, and the assertion is the same. Without `endRetiredStreams` it failed in 20 runs of 20. |

## The host's clocks, and handovers during a call

See [sdk-retired-figures](../bugs/sdk-retired-figures.md). These were checked by reading and by test.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestTheRosterIsConfirmedThoughTheHostsClocksDisagree` replaces `TestTheRosterIsConfirmedOnceTheClockIsSetBack` | No. The field that it set has another type now. | Stricter. Its first case is the old one, and it demands that a probe begins. Each of the three comparisons of clocks was taken out in turn, and one case failed each time. It waits for nothing that it asserts. |
| The fake nodes are started by `world.serve` | No. Heirs need the same steps. | Yes. The network, the keys, the services and the cleanup are the same. `GetInfo` has two more figures, which are zero unless a test sets them. |
| f9d5492b takes `Reserve` and `SubmitTransactions` out of the test of handovers during a call | Yes. A write may be agreed before its spare request is sent. | No. It left writes untested, and a real fault could have given the same failure. That fault is fixed, and both calls have a test of their own that cannot lose this race. |

## The eight tests of what the independent check cannot judge

Each was read for a race that it could lose.

| test | what was found |
| --- | --- |
| `TestALeaguesSidesUseOnlyItsOwnLimits` | It read Bob's allegements just after a withdrawal at one authority, though such a list may lag. It now waits until all seven show that withdrawal. The assertions are the same. No run had failed. |
| `TestACallThatWaitsInVainIsRefusedAfterASecondAndAHalf` | It needs one timely refusal in twenty rounds. Fourteen rounds of each call were forced on a host with a load of about 85 on 32 cores. Every round gave at least two refusals, and the latest was 42 ms late, of the 250 that are allowed. |
| `TestAnAuthorityFitsItsHostWhenEveryTotalIsUsedUp` | Nothing. It waits for each cycle, reads each process's own peak, and has 150 MB to spare. |
| The other five | Nothing, by reading. They wait for states, and not for times. The audit's own tests show that any changed byte of an export is found. |

`TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` is expected to fail, and now has a line half as fast, since [a further fix](../bugs/sync-thinnest-line.md) lets it pass at the old rate. Its second reading is [below](#the-last-changes-and-those-that-had-no-second-reading).
`TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` is expected to fail, and now has a line half as fast, since [a further fix](../bugs/sync-thinnest-line.md) lets it pass at the old rate.
A second reader ran both rates eight times. At 3 s a chunk the fetch failed every time without that fix, and never with it. At 6 s it failed every time either way, for the same reason. So the test still shows the open bug, and its assertion and leeway are the same.
`TestHistoryComesThoughTheLineBearsOnlyOneFetch` guards what was fixed. Its rate failed in eight runs of eight without the fix, and passed in all with it. The README's figures agree with these runs.

The wait that was added to `TestALeaguesSidesUseOnlyItsOwnLimits` had a second reading too. It names the last withdrawal, and the only row after that is refused and changes nothing. The list is still read once, and must be exactly as before, so the test is as strict.

## Freed ports, a thin line's width, and split locks

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The SDK's fake nodes keep their ports by `listen` | Yes. Another test could be given a closed node's port. | Yes, by reading. No assertion changed. A dismissed worker now refuses calls where it hung up, and the client must still find a new one within one call. |
| A node of the transport's tests turns its proxy away as it closes | Yes, in the same way. | Yes, by reading. The proxy hangs up on a new caller, as it did at a closed port, and open connections end as before. |
| `TestCyclesSettleOnceAThinLineIsNoLongerFull` widens its line for a long history | Yes. Its set-up could outlast its wait. | No. With the stall put back it passed where the old form failed. It has been [replaced by a form that fails](../bugs/ci-history-outgrows-a-thin-line.md#the-attempt-to-break-it). |
| The set-up of `TestALockIsReleasedByAQuorumInARoundThatIsSkipped` moves into `splitLocks` | No. Another test needs it. | Yes, by reading. The messages, their order and the assertions are the same. |

## The fakes for handovers during writes and operators' calls

See [sdk-retired-figures](../bugs/sdk-retired-figures.md). These changes of 497a7db1 were checked by reading and by test.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The fake's `GetInfo` says `Ready` | No. `ScheduleRepair` counts only nodes that are ready, and had no test with these fakes. | Yes. Only `lastCut` decides anything by that field, and no test of the package asserts it. |
| The fake answers `GetMotions` | No. It lacked the call. | Yes. Only the new test makes it. |
| `lieAlike` also falsifies the answers to `Reserve` and `PlaceOrders` | No. | Yes. Its other test makes no writes, and the lie is believed when retired nodes are counted. |

## Offers and the roster

See [peers-retired-word](../bugs/peers-retired-word.md). These were checked by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `openCheckpointsIn` gives its node a network | No. Polls and downloads now read the roster. | Yes. That network has no handover, so every peer keeps its seat and no offer is left out. No caller's assertion changed. |
| `TestAPeerThatAlsoOffersAnInventedCheckpointStillHoldsTheTrueOnes` passes a roster to the poll | No. Two methods take one now. | Yes. It is the same roster throughout, and the offers and the assertion are the same. |
## The last changes, and those that had no second reading

The reader wrote none of these. Every declaration in the tests and their helpers was compared with its form at 5d364da, and those that had changed and are not named above are here. They were checked by reading, unless a run is given.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| bb268916: `TestCyclesSettleOnceAThinLineIsNoLongerFull` lets its authority receive faster after 90 s of the rebuild | Yes. Its set-up could outlast its wait. | Yes. See the notes below. |
| b667184f: each call of the test of handovers during a call has two minutes to itself | Yes. One deadline for many calls told a slow host as a hang. | Yes. The calls, their orders and the assertions are the same, and a call that hangs still fails. The old deadline bounded no promise. The loop over requests still ends with the first call that makes fewer. |
| `TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` has a line half as fast | Yes. A fix had ended the failure at its old rate, and the bug is still open. | Not as it stood, since no test was left at the old rate. `TestHistoryComesThoughSendBuffersTakeAlmostAsLongAsACallWaits` now has that rate, and must pass. It passed all of 3,300 runs, on its fake clock. At the new rate the bug showed in the one run that was made. |
| `TestBugsThatAllNodesShareAreCaught` plants eight more bugs, and runs three more histories with each | No. | Yes. The old bugs and the words that must be found are the same. A new history could now be the one that shows an old bug, but it is still the audit that must name it. |
| `TestGoodRecordsPass`, `TestBrokenRecordsFail`, `TestASecondCertificateIsFoundPastTheCouncilsEnd` and `deploy.txtar` have more cases | No. | Stricter. No old case changed. The script's new steps are refused, and so change no file for the later ones. |
| `korvane check` judges reads, retries of events and second ends of a reservation more closely | Yes. It passed wrong records. | Stricter. The rules for events only add failures. A read must now be possible at one moment of a window that is no longer than it was. |
| The tests of outlooks, in the council and the authority, pack their chunks | No. An outlook takes packed chunks now. | Yes. The obligations and the assertions are the same. |
| `TestTheKeptChunksAreBoundedThoughEveryOutlookFails` counts bytes, and no longer obligations | No. The bound is now kept in bytes, by the count itself. | Yes. It holds the kept chunks to the bound in bytes with wide terms, and still demands room for the latest cycle. It also demands that such a count says that it did not fit. |
| The SDK's `archivist` has a hook, and `fakeGovernance` serves a motion | No. New tests need them. | Yes. The old tests set neither. |
| A `line` of test/hostile has a client for sides. In test/watch, `create` and `korvane` call more general helpers, and a comment changed in `TestEveryAlertIsRaisedByItsFault`. | No. New tests need them. | Yes. The old callers get the same genesis, program and calls. |
| `localnet` refuses a folder that it did not make, and starts no node whose key is gone | Yes. `korvane up` has the same code. | Yes. Every node that has its key is still started and awaited. A missing key is an error, unless the node has retired or its handover is proved. |

**The thin line, against its form at 5d364da.** The workload, the kills, the minute and the assertion are the same. A rebuild that ends within 90 s, as the usual one of 77 s does, runs exactly as it did.
One that took from 90 s to two minutes was thin throughout, and now has a fast end. By then its line has been full for longer than in the usual run, and what the authority sends is never sped up.
[One run with the stall put back](../bugs/ci-history-outgrows-a-thin-line.md#the-attempt-to-break-it) took that path and failed, as it should. This reader did not run the test again.

A slow host cannot fail it in any new way. At least 30 s of the wait are left when the line widens, and they carry 375 MB, where 57 MB was the most that a rebuild received with the usual workload.
The earlier wait for 21 cycles is as it was, and ran out only on a quarter of the cores that are demanded. If the timer fires at the very moment at which it is stopped, the line may stay wide, which could let one run pass but cannot fail it.

## Packed chunks in outlooks

See [edge-open-amounts-memory](../bugs/edge-open-amounts-memory.md). These are the changes of 010a1229.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| `TestTheKeptChunksAreBoundedThoughEveryOutlookFails` goes through a count, and bounds bytes | It tested a bound that has moved into the count. | Yes, by test. It fails if stale chunks are never dropped, if bytes are not bounded, or if an overflow is called complete. It still demands room for new chunks, and passed 100 runs. |
| The other tests of outlooks, in council and in authority, are given packed chunks | No. The types changed. | Yes, by reading. No input or assertion changed. `TestAnOutlookIsBoundedHoweverManyShardsThereAre` cannot fetch more than it allows, since at most eight fetches are refused. |

## Late messages, and a long queue

See [peers-retired-word](../bugs/peers-retired-word.md) and [core-blocked-behind-the-next-lock](../bugs/core-blocked-behind-the-next-lock.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 3ea53e6a: the stand-ins `unlinked`, `logWires`, `memoryLinks` and `noLinks` have an empty `AfterLate` | No. The interface grew, and they would have panicked. | Yes, by reading. None of them ends a link, so none has a late message to report. No input or assertion changed. |
| 533dac9a: `TestALongQueueGoesAheadOfTheNextLock` has a third case | No. | Stricter, by test. The old cases are the same. Only the new one fails if the lock waits for every blocked reservation, or if one that was asked again is not marked so. It also fails if the lock never waits. It uses no real clock. |

## Reservations while netting is held back

See [edge-reservations-during-netting](../bugs/edge-reservations-during-netting.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 13499e05: the motion of `TestReadsAndBallotsAreAnsweredWhileNettingIsHeldBack` also admits a member, and two lists of reservations follow | No. | Stricter, by test. Every old call and assertion is as it was, and the test fails with the fix undone. It wins no race: five authorities have reported the enactment, so at most two can lack the newcomer's key, and the reservation was made cycles before. |

## Motions and signatures without an answer

See [edge-enacted-motion-called-refused](../bugs/edge-enacted-motion-called-refused.md) and [edge-sign-without-an-answer](../bugs/edge-sign-without-an-answer.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 294a5b1a: `fakeGovernance` can refuse to list the motions | No. A new test needs that. | Yes, by reading. No old test sets it. The new one fails with the fix undone. |
| 9f87e292: `offline.txtar` has two more commands, and `governance.txtar` one | No. | Stricter, by test. No old line changed. The first script fails with the fix undone, and the second if a certain refusal is doubted too. Its motion has only four approvals at that point, so it cannot lose a race. |

## A renewal's handover

See [sdk-renewal-undoes-permanence](../bugs/sdk-renewal-undoes-permanence.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 949e6825: `TestRenewingAPermanentProofAgainLeavesItPermanent` takes its handover from `handoverAfter` | No. A new test needs the same three lines. | Yes, by test. The handover and the assertion are the same. It failed 30 runs of 30 without the learning, and as many without the second call. With the fix it passed 200 under the race detector. |

## Liars that crashed themselves

See [the independent check](independent-check-correctness.md). These are the changes of 2e6bf560.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| The adversary is told who lies | Yes, for the independent check, whose liars are in any seats. | Yes, by reading. Only that check sets `KORVANE_LIARS`. test/byzantine and test/watch get the first seats, as before. |
| It passes over a batch with a name that it does not know | Yes. An amendment makes such a batch honest. | Yes, by reading. Any other error still panics. A run that met such a batch used to crash, so no run that passed has changed, and each attack must still be logged as made. |
| A panic of the adversary fails the independent check | No. It is a new rule. | Stricter. It cannot fail CI, since no test deals the liars' faults. It does not see a fatal error of the runtime, or a panic of the liar that trickles. |

Every long test of test/byzantine passed once on 1f1af765, but for the one that needs `-replays`. That took two runs. The first was given Go's default limit of ten minutes by mistake, shared its places
with other clusters, and was cut off with three tests unfinished and none failed. The second ran those three.

## Waits for motions, and `status` beside liars

See [edge-wait-without-a-verdict](../bugs/edge-wait-without-a-verdict.md) and [ops-status-spoilt-by-a-liar](../bugs/ops-status-spoilt-by-a-liar.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 2e5f79ec: `governance.txtar` has four more commands | No. | Stricter, by test. No old line changed, and it fails with the fix undone. It wins no race: the motion's amendment has been fetched by then, and no motion has the other digest. |
| 4ee228a5, 36e3e413: `TestJudge` has four more cases | No. | Stricter, by reading. No old case changed, and none has a real clock. Two of them asked only for a warning beside a liar's figure. They now ask that the figure is not shown. |
| 260421f2: two cases of `TestJudge` expect other words | Yes. They accepted a liar's figure beside a warning, against O1. | Stricter about the figures, by test: their set-up, state and spare signers are the same, and both fail with the fix undone. But no test was left that asked for the warning, so a new case now does. |

## Two stricter judges of the independent check

See [the record of the check](independent-check-correctness.md#two-of-those-judges-are-now-stricter).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| b3c5a634: a revocation that a clerk's command reports must be listed | It passed a revocation that did nothing. | Stricter, by reading. The old rule is kept. Only answers use up the 600 tries, so a false alarm needs every one of them to come from an authority that lags. |
| 0a5bf928: exit code 75 is excused only for a harmed disk, or as the run ends | It excused that code always. | Stricter, by reading. The code has one source, an archive that reports a failure, so a node that gives it with a sound disk has broken X3. |

## A cycle's number and its cut-off

See [edge-cutoff-from-before-a-sync](../bugs/edge-cutoff-from-before-a-sync.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 4115f151: `TestACycleThatCommitsDuringAReadHasItsOwnCutoff` fails if `readCycle` returns an error | No. The function has a new result. | Yes, by test. Its set-up and both assertions are as they were. With the schedule read first it still fails, with a cut-off ten minutes early. It has no goroutine or clock. |

## Lists that lag, and a handover after the read

See [the runs that led to both changes](tests-that-fail-now-and-then.md#lists-of-reservations).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 2b8a465d: `TestAThiefsReservationsAreLimitedListedAndReleased` waits until every authority has applied what any had ordered | Yes. It demanded that a read be the very latest, which "Not promised" already ruled out at bfd13bc. | Yes, by reading. The wait is for heights, and not for the right answer. Each list is still read once, with the same assertions. |
| 69f18b66: `TestOpenAmountsAreReadAgainAfterAHandoverAmidTheLastFigures` tries a late read again in a new world | Yes. A handover just after the read made a right answer count as wrong. | Yes, by test. Without the second read it failed 20 times of 20, and as it is it passed 100 runs. The right figure needs the last two authorities, which answer only after the handover, so no try can pass by luck. |

**The words about lag in 2b8a465d are no warning in place of a fix.** Promise 16 orders only positions, and promise 13 does not say how soon a reservation is listed. Neither was edited.
At bfd13bc the protocol already took each page from three authorities, and any read could lag. The SDK's comment then said "open throughout", which could be read as more than that, and now says what the promises do.
A motion that releases a thief's reservations names the member, and so does not depend on a list.
## Smaller limiters for requests

See [api-requests-crowd-out-batches](../bugs/api-requests-crowd-out-batches.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| fee75b92: in `TestALedgerThatIsDownTakesNoRoomFromTheOther`, members leave one full call each until one is turned away, where twenty left two each | No, by reading. But it was sized for 32 calls, and most of its 40 would now wait 1.5 s each to be refused. | Yes, by test. It still proves that the cash ledger's room is used up, and then asks the same of the other ledger. With one limiter for both ledgers it fails with `RETRY_LATER`. |

## An overtaken release saves a version

See [sdk-overtaken-release-still-alive](../bugs/sdk-overtaken-release-still-alive.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 81a1b384: `TestScripts/holds` expects `on hold (version 4)` from the overtaken release, where it expected version 3 | Yes, by reading. To stay at version 3 is to send nothing, which is the bug: an earlier try that names that version stays alive. | Yes, by reading. It still asks for the whole line, for the hold, for exit code 3, and for the other trade's release. Version 4 also shows that exactly one row was saved. |

## Peers that only seem silent

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 67a16ff3: the consensus tests' cluster has a switch, `unheard`, that makes `Alive` say no | No. One new test needs it. | Yes, by reading. Only that test sets it, before any node starts, and `Alive` is otherwise as it was. That test fails without its fix. With the switch on no node fetches blocks, so the test rightly asks only that some node orders the entry. |

## A backlog that others have ordered

See [api-backlog-keeps-every-member-out](../bugs/api-backlog-keeps-every-member-out.md).

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| e1e48680: `TestOneLedgersBacklogDoesNotCountAgainstTheOther` was deleted | No. It tested a promised bound. | No, so it is back with the bound. It now names the signer who made the backlog, and its four checks are as they were. |
| e1e48680: `leaveWaiting` calls the new `takes` | No. The new test needs to send a draw. | Yes, by reading. Its old callers send the same rows and wait for the same state. The new test waits for states and never for a time, and each limiter gets exactly the four full calls that it has room for. |
| e1e48680: `OpenRequestsAt` became a helper of the tests that counted afresh | No. | It is the council's own count again, so the two checks in blocked_test.go are as they were. |
| 436e73fa: `TestOneLedgersBacklogDoesNotCountAgainstTheOther` is back, and names a signer | No. The rule now takes the rows' signers. | Yes, by reading. Its set-up and four checks are as they were. Neither it nor `TestABacklogKeepsOutOnlyThoseWithMoreThanAnEqualPart` has a goroutine or a clock. |
