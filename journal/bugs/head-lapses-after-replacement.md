# head-lapses-after-replacement: a signed head lapses with its signers

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. Replacing two replicas of a stopped ledger lets the others go on.

## Cause

Such a head cannot be told from a forgery by retired keys.

## Fix

Not tried.

## Tests

`TestAHeadOutlastsItsSigners` is expected to fail.
