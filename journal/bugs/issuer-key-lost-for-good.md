# issuer-key-lost-for-good: an issuer's key that was lost before a recovery key was named could not be replaced

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. That key signs all mints, burns and consents.

## Cause

A genesis had no recovery keys.

## Fix

`keygen` makes each issuer a recovery key, the genesis names it, and `join` checks that it is the issuer's own.

No fix is possible for a running network whose issuer has lost its only key. Whoever could replace that without the issuer could mint. Such networks must name a recovery key by motion while they can.

## Tests

deploy: `TestANetworkCanBeginWithAnIssuersRecoveryKey`. `TestAnIssuerWithNoKeyLeftGetsANewOne` is expected to fail.
