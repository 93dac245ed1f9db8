# Tests that changed for the release

| test | change | why it is as strict |
| --- | --- | --- |
| The independent judge's sums of funding (B3) | A repo's close goes by the holds of its open, while that is unsettled. | `TestShortRun` failed, since the judge wanted a member to fund the close of an open that it held itself. No cycle can try that. The same record passes now. Sales are judged as before. |
| `TestEveryKindOfRowAndChangeMixed` | The twins are also given the block with the count of the queues. | They had missed a block, so their snapshots differed. They are now compared after it too. |
| `TestScripts/sides` | A row of outcomes ends with the empty column `kind`. | It still fixes the row's end. |
| `TestRetiredKeysCannotForgeAnOutcome` | The forged handover is countersigned. | Otherwise it is refused before the test's own question arises. |

Somebody who wrote none of these changes has read the four diffs, and found each as strict. Only the first was also run, on two records.

## A failure whose cause is not known

At c5468b63, beside other load, `TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` gave up waiting for history to move. All nodes had settled 432 cycles, and both ledgers had moved theirs. No authority had, or had logged a warning. The test is unchanged.
