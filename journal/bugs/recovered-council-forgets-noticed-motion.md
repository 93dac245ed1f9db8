# recovered-council-forgets-noticed-motion: a revoked key minted again after the council's recovery

## How it showed

The ninth hunt revoked a key at a ledger that was cut off, and recovered the council from a disk that lacked the motion. The plan stated no gap, and after the next amendment the key minted.

## Cause

The ledger dropped its [notices](../97-notices.md) when another amendment took their place. The plan went by the heads that the ledgers kept, and ledgers that are cut off get none.

## Fix

The keys that they had stopped stay so until the council ends them too. A history that lacks an amendment of which either ledger has heard has a gap, which the dismissal's trial states too.
A suspension or a delisting is lost with that gap, whose words now name motions.
To refuse the plan would have cost a new genesis.

## Tests

`TestAKeyStaysStoppedThoughARecoveredCouncilHasLostItsRevocation`, `TestAHistoryThatLacksANoticedMotionHasAGap`.
