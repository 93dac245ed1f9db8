# notice-of-another-epoch: a ledger refused a notice that was sealed across a handover

## How it showed

The ninth hunt suspected it, and a drill showed it. A ledger that does not hear the council can be an epoch behind it, or be brought a seal from before its last handover. It refused such a notice, and `motion approve` said so.

## Cause

The replica went by the epoch that the seal named, though a signature does not cover that.

## Fix

It checks the signers against its own roster, as it does for every other entry. A seal by the very key that the handover has changed is still no proof there, and is refused.

`reinstate` and `let-in` send no notice, and need none: a notice allows nothing new, so the ledger waits for the instruction.

## Cost

None is expected, since a notice is still verified once. It was not timed.

## Tests

`TestDrillARevocationIsBroughtToALedgerThatHearsNoCouncil`.
