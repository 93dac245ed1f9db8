# advance-overflows-supply: a ledger whose supply is full cannot be recovered

**This bug is open.**

## How it showed

The review of 0856bba suspected it, and a test showed it. The surviving history has a supply of nearly 2^63. In the gap the issuer burns some, and a new deposit is locked.

## Cause

The replay lacks the burn, so the advance for that deposit does not fit. The plan fails.

## Fix

None has been tried. The replay would have to take the room from accounts that its receipts show to have had less.

## Tests

`TestALedgerIsRecoveredThoughALostBurnHadMadeRoomInTheSupply` is expected to fail.

A partial fix is in history, at 160c01db, and is not applied. It has had no whole run and no review, and the independent judge does not know its rule.
