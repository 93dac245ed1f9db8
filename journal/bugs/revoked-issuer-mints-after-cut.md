# revoked-issuer-mints-after-cut: a revoked key minted at a ledger that did not hear the council

## How it showed

The review of 761de822 found it on running nodes. The motion said that nobody could mint, and promise A8 said the same of its cut.

## Cause

A ledger learnt of an amendment only by an instruction. A replaced key, a suspended member and a delisted security had the same gap.

## Fix

At first only the words were changed. From version 3, anybody can bring a ledger [a notice](../97-notices.md) of a sealed amendment. The command that reports such a motion as enacted does so.
The fifth approval of a revocation waits for its cut, and exits with 0 only if the ledger has it. The runbook at first named code 4, and the ninth hunt showed that it is 5. A ledger that only the thief can reach can be told nothing, by any design.

## Tests

ledger: `TestANoticeStopsAThiefAtALedgerThatHearsNoCouncil`, `TestANoticeNeedsItsSealItsApprovalsAndItsVersion`. test/faults: `TestDrillARevocationIsBroughtToALedgerThatHearsNoCouncil`.
