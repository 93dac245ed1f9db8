# forged-handover-unreported: the proposer of a forged handover is no longer named

Open. The cure of [recovery-rival-handover](recovery-rival-handover.md) caused it, and stays, since that bug was worse. Found by `TestByzantineNodesWithinTheBudgetChangeNothing/a_coup`.

## How it shows

Under version 3 no honest node votes for a block that begins with a forged handover. Nothing is lost, but junk is reported only once it is ordered, so promise 22 is broken.

## Cause

`Registrar.premature` checks no signatures. It need hold back only a handover that is genuine, or whose epoch the node does not know. That cure has not been tried.

## Test

`TestACoupIsOrderedAsJunkUnderVersionThree` is the old case, and is expected to fail.
