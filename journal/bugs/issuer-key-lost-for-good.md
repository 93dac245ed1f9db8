# issuer-key-lost-for-good: an issuer's key that is lost before a recovery key is named cannot be replaced

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

A genesis has no recovery keys.

## Fix

Not tried.

## Tests

None has been written.
