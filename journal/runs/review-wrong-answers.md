# Review: making a member, an operator or an auditor believe something false

The attacker holds two authorities, one replica of each ledger, every retired key and some members' keys. The review was about twenty
minutes of reading, with tests at package level. What is called sound below was reasoned, and not tested afresh.

## Found and fixed

| what was wrong | fix | test |
| --- | --- | --- |
| `may-destroy disk` said yes while the disk held a live batch, in three ways: with the schedule ahead, after its repair, and after a motion had lengthened the cycle. A batch stored under cycles of 1 s may name a cycle 61 ahead, and the command waited for 3. A Byzantine authority could keep the five votes, and have the batch ordered once its three honest copies were gone. | It refuses while the schedule is ahead, counts every cycle that a repair shows to have been cut, and goes by every length that cycles have had. | status: `TestADiskIsKeptWhileAnotherScheduleLeavesItsBatchesLive`; all three cases failed before |
| `korvane positions --cycle` dropped the SDK's `CycleEnded`. A Byzantine replica and an honest one that lags could pass off the middle of a past cycle as its end. | The command prints `cycle_ended`, and a sentence when that is false. | korvane: `TestPositionsSayWhenACycleMayHaveMovedMore` |
| `transfer` and its like make up an id, and did not show it after `UNKNOWN_MEMBER`, `UNKNOWN_SECURITY` or `BAD_SIGNATURE`. Those use up no id. A member who ran the command again after an admission paid twice, if a Byzantine replica had kept the first order. | The error names the id to repeat the command with. | korvane: `TestARefusalThatUsesUpNoIDNamesTheID` |
| An authority that was asked first could agree with a shard's refusal and leave out the proof. The SDK then returned the refusal without one. | Such an answer counts towards the three, but is never the one returned. | client: `TestAByzantineAuthorityCannotStripARefusalOfItsProof`, which failed before |
| `WatchVerdicts` could yield a verdict twice, if a replica that had reported it was replaced while the reader was busy with the one before. | It remembers the last verdict that was agreed. | client: `TestAVerdictIsAgreedOnOnlyOnce`, which failed before |
| A call that entered a gate twice never gave back its first place. | Each place is given back by itself. | serve: `TestACallThatEntersTwiceGivesBackBothPlaces` |
| The limit of 1,024 amendments in a handover had no test. | None was needed: the next handover lists the 1,025th. | council: `TestAmendmentsBeyondAHandoversLimitWaitForTheNext` |

The two tests of commands and that of the gate call functions that the fixes added, so they were not run on the old code.

The first fix of `may-destroy` judged the schedule by the operator's own clock. `TestNoDiskIsGivenUpWhileANodeLacksArchivedHistory` then failed,
because its nodes run days ahead of the command. The fix now goes by the authorities' clocks, and that test is unchanged.

## The earlier findings

| finding | cure, as read | a test of it |
| --- | --- | --- |
| a replayed refusal | Only three answers are believed from one proof, and `screen` answers no row from a stale state. | `TestAReplayedRefusalDoesNotHideASavedTrade` |
| a position of the wrong moment | Two replicas get the same question. The command had a gap, as above. | `TestOneReplicaCannotChooseTheMomentOfARead` |
| two networks with one id | The id covers all but addresses. | `TestANewGenesisAcceptsNothingSignedForTheOld` |
| proofs by retired keys | Three signers must hold their seats, or a chained handover must list the commit. | `TestRetiredKeysCannotForgeAnOutcome` |
| blame and amounts | Statuses, feeds and proofs all go through `statusMessage`. | `TestTwoMembersCannotLearnAThirdsBalanceOrHaveItBlamed` |
| statements | Legs are written before later entries, and times are a median of three readings. | `TestAWithdrawalIsListedAfterTheSettlementThatFundedIt`, `TestAByzantineReplicaCannotMoveTheTimeOfFinality` |
| status and readiness | Figures need one more node than may be Byzantine. | `TestJudge`, `TestANodeThatFallsBehindIsNoLongerReady` |
| a refused call | Every error of a write that was sent says "may be saved". | `TestARefusedCallMayBeSavedOnceItIsSent` |
| a feed on an old schedule | Responses name their edition. | `TestARunningFeedFollowsAShorterCycle` |
| a key destroyed too soon | A quorum must be past the handover. | `TestAKeyThatTheLogStillNeedsMayNotBeDestroyed` |
| clocks that jump, and votes that add up | A steady clock, vote rounds, the running date and the repair. | `TestFiveClocksJumpAndNoCycleClosesEarly`, `TestWrongClocksAtDifferentMomentsDoNotAddUp` |

Also read and found sound: positions and pages in outcome proofs; the charter across a repair, which reopens no motion; the horizon, which never goes back
and is asked before the window of dates; the lapse of batches by elapsed time; cancellations; funding; lists of reservations; replaced members' keys; and the anchors of exports.
The audit's replay of the books, the console and the archive's indexes by day were not read.

## Left then, and fixed since

| what was wrong | fix | test |
| --- | --- | --- |
| `may-destroy disk` went by the times of files. It could not see early cuts while the authorities' clocks were still ahead, or once real time had caught up without a repair. | A process writes down the last closed cycle before it vouches for a batch, at most once a cycle. The command reads that, and no clock. The guesses from clocks and repairs are deleted. | status: `TestADiskIsKeptWhileAnotherScheduleLeavesItsBatchesLive`; shards: `TestTheLastCycleOfVouchingOutlastsARestartAndNeverFalls` |
| After more than 3,072 amendments with no handover, three handovers could retire the signers of seals that no handover listed yet, and new clients stopped there. | A handover carries the head of an accumulator of all amendments, and `GetAmendments` gives paths. A running hash would need no paths, but a client could then keep nothing until it had read to the end. | council: `TestANewReaderFollowsAnyNumberOfAmendmentsPastHandovers`, which replaces the test of the list's limit |
| While the schedule was ahead, `statement --day` wrote a closing statement that the repair then changed. A repair just before midnight could also add cycles to a day that had closed on time. | No day is written while the last settled cycle was early, by the reader's clock or the ledger's. Early cycles count on the day of the repair's new cut-off. | statement: `TestNoDayIsStatedWhileCyclesAreEarly`, `TestARepairChangesNoDayThatWasClosed` |
