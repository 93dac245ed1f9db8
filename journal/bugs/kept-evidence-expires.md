# kept-evidence-expires: kept acknowledgements and exports stop verifying after handovers

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

No handover fixes the shards' and ledgers' audit logs, so their signers' retirement makes them forgeable.

## Fix

Not tried.

## Tests

council: `TestKeptEvidenceOutlastsThreeOfItsSigners`, expected to fail. An unrenewed proof verifies after two handovers, and not after the third. Acknowledgements and exports are not tested.
A fix must not make retired keys count, so one that renews evidence will have to add its renewal to the test.
