# recovery-key-voids-revocation: naming a recovery key voided an open `revoke-issuer`

## How it showed

The review of 761de822 enacted `recovery-key` beside a revocation that had four approvals. The fifth was refused, and the stolen key went on minting.

## Cause

The revocation and both kinds of an issuer's key were one matter.

## Fix

Only a new issuer's key voids a revocation. It costs nothing.

## Test

`TestOnlyANewIssuersKeyVoidsAnOpenRevocation`.
