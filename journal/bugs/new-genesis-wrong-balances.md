# new-genesis-wrong-balances: a new genesis undid settled cycles, and minted withdrawn cash again

## How it showed

The review of 0856bba followed RECOVERY.md with an old export of the council and two whole ledgers. `audit --balances` listed only the council's last cycle.

## Cause

The list was capped at the council's commits, though each ledger's history has the later certificates. And a cycle's closing lacks whatever moved after it, so no cycle's list is fit to be minted.

## Fix

A cycle is listed if both ledgers reach it. `--balances end` lists what members hold where the ledgers' histories end. It applies a commit that only one ledger has taken to the other's lock, and refuses ledgers that are further apart. A cycle's list says so if balances have moved since. RECOVERY.md has the ledgers stopped first.

## Tests

`TestTheLastBalancesHaveAllThatEitherLedgerHasMadeFinal`.
