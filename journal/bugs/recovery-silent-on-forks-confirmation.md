# recovery-silent-on-forks-confirmation: a fork's confirmation was dropped in silence after a recovery

## How it showed

The attempt to break [counterfoils](../92-counterfoils.md) found it on real processes, before any release had them. A restored ledger confirmed a mint, and was then recovered from its one true folder. The issuer's next command said nothing.

## Cause

The client took a counterfoil below the kept height for one of the kept history. A fork from backups is usually the shorter.

## Fix

A recovery names no block's hash, so the client cannot tell. It warns once of every counterfoil that a recovery has ended, and says "may be lost" of those below that height.

## Tests

client: `TestARecoveryOfALongerHistoryIsToldOfToo`.
