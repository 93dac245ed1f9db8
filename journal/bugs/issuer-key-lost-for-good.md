# issuer-key-lost-for-good: an issuer's key that is lost before a recovery key is named cannot be replaced

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

A genesis has no recovery keys.

## Fix

Not tried.

## Tests

deploy: `TestANetworkCanBeginWithAnIssuersRecoveryKey`, expected to fail. It shows the cause: a genesis cannot be assembled with a recovery key.
That only the issuer's own key can consent until one is named is in the ledger's `TestWhoseConsentChangesAnIssuersKeys`.
