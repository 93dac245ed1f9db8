# Tests that the scheduler changed

Nothing in test/hostile changed.

| test | change | why it is as strict |
| --- | --- | --- |
| apiserver: `TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay` | It is no longer expected to fail, and calls the admission filter where it called a limiter. | A limiter no longer evicts, so the old form could not fail. The new one has 544 calls where it had 25, and overfills both memories. |
| eviction: `TestAPatientPoolSparesAPlaceOnlyWhileItIsNew` | Removed, with the patient pool | `TestUnreadResponsesAreBounded` has the bound on what took its place. |
| apiserver's tests of quotas, limiters, the queue, the pool and the codec; authority's of the pause; shards' of contributions; ledgernode's of statements | They build their limiters and cores in the new way. | Sizes, workloads and assertions are the same. |
| apiserver: `TestMembersGiveWayOnlyAtABusyProcessAndOnlyBriefly` | Now `TestOnlyAFloodOfReadsGivesWayAndOnlyBriefly` | It required Ada to wait for Mallory's flood, which was the bug. Mallory now waits for the same times, and Ada for none. |
| apiserver: `TestAFloodLeavesTheLogClearForACut` | Shares its set-up with two new tests. Its calls name their procedure, and pass the hold at the door as real ones do. | Callers, rows, times and limits are the same. |

**Second reading of the first three rows.** The league's new test passes through no limiter, where the bug was, so its old body is back beside it as `TestALeaguesUnreadRowsPushNoResponseOutOfALimiter`.
`TestUnreadResponsesAreBounded` was **weaker**: its bound grew with the league, and the pool's did not. `TestUnreadResponsesAreBoundedHoweverLargeTheLeague` has a fixed one again.

**Second reading of the last two rows.**

- `TestAFloodLeavesTheLogClearForACut` is as strict: the same 600 callers, 32 rows, three ways into a log, empty log and 195,000 rows taken. Real calls pass the same hold at the door.
- `TestOnlyAFloodOfReadsGivesWayAndOnlyBriefly` is right to let Ada through, by promise 9, and keeps its exact times. But it was **weaker** in one thing.
  The watch key and the issuer flood nothing in it, so they would now pass without their exemption. `TestOperatorsAndIssuersAreNeverHeld` makes them part of a flood.
