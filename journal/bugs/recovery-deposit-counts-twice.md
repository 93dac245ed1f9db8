# recovery-deposit-counts-twice: a lost deposit that was sent again counted beside the issuer's advance

## How it showed

The review of 0856bba found it by reading. A recovered ledger lacks a deposit, so the issuer advances the money. The deposit can still be sent again under its own id.

## Cause

The ledger kept no account of its advances, and left it to the issuer to burn them.

## Fix

From version 3 on an advance is a debt. Each deposit or transfer to that account repays it in the same step, shown as `recovery-repaid`. Nothing tells a lost transaction from a new one, so a new one repays too. That gives the balances of a history in which whatever was not sent again never happened. An advance for an instruction from before the switch is still the issuer's to burn.

## Tests

`TestWhatIsSentAgainAfterARecoveryCountsOnce`.
