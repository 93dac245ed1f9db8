# revoked-issuer-mints-after-cut: a revoked key minted at a ledger that did not hear the council

## How it showed

The review of 761de822 found it on running nodes. The motion said that nobody could mint, and promise A8 said the same of its cut.

## Cause

A ledger learns of an amendment only by an instruction. GOVERNANCE.md said so, and the other two did not.

## Fix

The motion's words, A8 and the runbook now give the true rule, and the step for a ledger that is cut off. The behaviour is the same.

A ledger that hears nobody cannot know of a revocation. It could only refuse all deposits whenever the council is out of reach, and members must be able to fund during an outage.

## Tests

None, since only words changed.
