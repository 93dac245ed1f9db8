# The first full run of version 4

`.ci/run` at 78d34ebe, changed to go on after a failure. Other tests shared the host, whose load was 150 to 520 on 32 cores. test/faults was stopped after 31 minutes.

| failure | cause | what was done |
| --- | --- | --- |
| `buf breaking` | `lacked_for_all` was deleted from the schema | It is back, and unset. |
| `TestEveryCommandHonoursOrRefusesEveryColumn` | It lacked the column `kind`. | Added. |
| `TestFreeDeliveriesAndPaymentsGoThroughGateways` | A mistake in the test | Mended. |
| `TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart` | [A bug that could lose data](../bugs/earlier-reading-clears-a-disk.md), older than version 4 | The product is fixed, and the test is unchanged. |
| `TestAWaiterBehindAHaltSettlesAfterTheLaterTradeThatHasItsRoom` | It is about version 3's queues. | Pinned to that version. |
| `TestATrialsTradeIsVoidOnACopyOfItsFolder` | It sent before any node listened. | It waits for one. |
| `TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp`, `TestChangesOfRules`, `TestChangesOfMembersAndSecurities`, `TestTheConsoleSaysWhatItDoesNotKnow`, `TestStatusSaysWhatCyclesWaitFor`, `TestShortRun` | Each gave up waiting. Where the output shows it, cycles of a second or less had fallen minutes behind. We put that down to the load, and did not trace it. | Nothing was changed. |
| `TestANetworkOfTheLastReleaseRollsToTheLatestVersion`, twice | Finality took 4.0 and 5.5 s, in cycles of 4 s. That cut the load short, so one record has 2,094 unanswered rows, and balances that it cannot explain. | Nothing was changed. |

## The second run

`.ci/run` at 947fe18c, with nothing else running. Every test that had given up waiting passed.

| failure | cause | what was done |
| --- | --- | --- |
| `TestLimitsAreCountedAlikeAfterARestartAndARebuild`, every time | It lowers a limit to one cent while 1,000 are open, and wanted an allowance to cover one more. [The cap now bounds what is open](../bugs/cap-forgets-open-draws.md). | It lowers the limit to ten cents, and wants the same. A first cure wanted the rejection, and its second reader found a race in that. |
| `TestAnOutdatedReleaseIsRefusedAndItsNetworkUpgradesAllAtOnce/0856bba` | Once one peer was refused, it forbade a link with any. Each link with 0856bba [lasts one round trip](../110-the-ground-of-version-4.md#refusing-outdated-releases). | For that release it waits for each peer's refusal in the log, and then forbids any link as before. Nothing checks how long the first link lasts. |
| `TestACouncilThatGoesOnOutOfReachIsFoundOutHoweverFarItGets` and `TestAForkOfTheCouncilGetsIntoNoWorkerAndNoLedger` hung, as they had in the first run | They lengthened a fork by acknowledged calls, and [a newly started council now acknowledges none](../100a-a-newly-started-council.md). | They lengthen it as far, by calls that must get no answer and by seals. A second reader found both weaker: the fork held no live trade, and any error passed for no answer. The fork now saves a live trade beside the cancellation, and each padding call must end in an `UnansweredError`, 200 ms after its rows were signed. |
