# recovery-deposit-counts-twice: a lost deposit that is sent again counts beside the issuer's advance

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A recovered ledger lacks a deposit, so the issuer advances the money. The deposit can still be sent again under its own id.

## Cause

The ledger keeps no account of its advances, and leaves it to the issuer to burn them.

## Fix

Tried at 6a5e9e5b, and undone. Each later deposit or transfer to the account repaid its advance in the same step. But nothing tells a lost transaction from a new one. In the attempt to break it, an issuer that minted only the missing difference, and a member that made a new payment, both saw their money vanish. So would an issuer that burnt its advance as before.
A cure needs the lost transactions' digests from outside the group, or the issuer's signed list of them.

## Tests

`TestWhatIsSentAgainAfterARecoveryCountsOnce` is expected to fail.
