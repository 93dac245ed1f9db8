# forged-handover-unreported: the proposer of a forged handover was no longer named

The cure of [recovery-rival-handover](recovery-rival-handover.md) caused it. Found by `TestByzantineNodesWithinTheBudgetChangeNothing/a_coup`.

## How it showed

Under version 3 no honest node voted for a block that began with a forged handover. Nothing was lost, but junk is reported only once it is ordered, so promise 22 was broken.

## Cause

`Registrar.premature` checked no signatures.

## Fix

It holds back only a handover that is genuine, or whose epoch the node does not know. A forgery is ordered to no effect, as in version 2. That costs one more check of a handover in such a block.

## Tests

The coup has its strict case again. `TestACoupIsOrderedAsJunkUnderVersionThree` also wants the report, and `TestNoNodeActsOnAHandoverUntilALedgerHasCountersignedIt` tries a forgery.
