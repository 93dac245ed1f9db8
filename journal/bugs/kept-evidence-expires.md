# kept-evidence-expires: kept acknowledgements and exports stop verifying after handovers

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

No handover fixes the shards' and ledgers' audit logs, so their signers' retirement makes them forgeable.

## Fix

Not tried.

## Tests

None has been written.
