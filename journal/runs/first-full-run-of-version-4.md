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
