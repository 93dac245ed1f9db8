# revoked-issuer-blocks-council-recovery: a council that was lost while an issuer's key was revoked could not be recovered

## How it showed

The review of 761de822 found it on running nodes. All seven disks were whole, but nobody could export that ledger.

## Cause

Only the issuer's key exports a running ledger, only the council replaces that key, and a plan took no other group's part from a disk.

## Fix

A plan takes a ledger's part from a disk if a quorum has signed its last record. That proves as much as an export does. Letting the revoked key export would have shown its thief the books.

## Tests

`TestOnlyTheLostGroupsHistoryMayBeOneNodesWord`.
