# advance-overflows-supply: a ledger whose supply is full cannot be recovered

- **Severity:** delay
- **Who is affected:** Members of a recovered ledger on which an asset's supply is near 2^63.
- **What happens:** A lost payment, or money that the recovery withheld, waits until the issuer burns as much. If the lost history is from before protocol version 3, the recovery's plan fails.
- **What to do:** Issuers should keep each supply well below 2^63, and burn to make room.

## Record

**This bug is open in part.**

## How it showed

The review of 0856bba suspected it, and a test showed it. The surviving history has a supply of nearly 2^63. In the gap the issuer burns some, and a new deposit is locked.

## Cause

The replay lacks the burn, so the advance for that deposit does not fit. The plan fails.

## Fix

From version 3 the plan withholds what does not fit, from accounts that the lost receipts show to have had less. The issuer signs for that as for a deposit.
It is an advance below zero, so no format changes. It counts towards a burn from that account, and is given back as soon as there is room.

The tests then showed that a lost mint needed room even for the part that repays its advance. It no longer does.

| other option, not built | why not |
| --- | --- |
| Let the supply pass 2^63 for a while | A commit or a draw could then overflow an account, and neither can be refused. |
| Always withhold from the richest | Its money may be confirmed, and no part of the gap. That is only the last resort, if the receipts have left the burnt accounts to a later page. |

## What is left

What is withheld cannot be transferred. If a member had paid nearly all that it held to another, from whom it was burnt, neither can be sent again until the issuer burns something else. A lost mint can wait for room in the same way, with the burn that it funds, even if nothing is withheld. The tenth hunt showed that on real nodes. A [ring](lost-payments-wait-for-each-other.md) cannot bridge either, since a bridge needs room.
Of 300 random gaps in a full supply, 157 needed something withheld. All were recovered and passed the audit, and in 6 something still waited after all had been sent again in order.
The plan still fails if no lost payment is known, as before version 3.

## Tests

`TestALedgerIsRecoveredThoughALostBurnHadMadeRoomInTheSupply`, `TestRoomIsMadeThoughNoReceiptShowsWhoseMoneyWasBurnt`, `TestWhatIsWithheldComesBackAsSoonAsThereIsRoom` and `TestRoomIsTakenFromSeveralAccounts` pass.
`TestALostTransferOfWhatIsWithheldIsMadeAgain` and `TestALostBurnAndALostMintThatNeedEachOtherAreMadeAgain` are expected to fail.
