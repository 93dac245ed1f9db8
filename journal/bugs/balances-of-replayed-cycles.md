# balances-of-replayed-cycles: `audit --balances` left out a recovered ledger's balances

## How it showed

The review of 0856bba recovered ReserveLedger from an old export. For the cycles in between the audit listed no cash, or a later cycle's.

## Cause

It noted balances once a block, and a recovered ledger took many commits in one.

## Fix

It notes them after each replayed instruction that commits a cycle. That also cures histories that version 2 has recovered.

## Tests

`TestTheAuditListsTheBalancesOfReplayedCycles`, in both versions.
