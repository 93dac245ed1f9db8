# audit-balances-before-waiting: the audit's list of balances left out what had waited for the cycle's lock

## How it showed

A withdrawal of 30 and a margin of 5 waited for the lock of cycle 1. The member's statement of that cycle closed with 70, of which 5 were pledged. `korvane audit --balances 1` gave it 100, with nothing pledged.
AUDIT.md says that the two are the same, and the runbook has that list minted on a new network, where the member would have had the 30 a second time.

## Cause

The fix of [ops-balances-after-theft](ops-balances-after-theft.md) noted the balances at the commit's own step. A statement closes at the end of that block, and a ledger carries out what has waited straight after the commit.

## Fix

The audit notes them at the end of the block that commits the cycle.

## Tests

audit: `TestTheBalancesOfACycleAreThoseWithWhichItsStatementsClose` printed `got [{Member:ada Asset:CASH Amount:100 Pledged:0}], want [{Member:ada Asset:CASH Amount:70 Pledged:5}]`.

## Cost

None.

## The attempt to break it

A second reader played 600 random blocks with a commit or an abort, an amendment, a repeated instruction, and transfers and a mint in any place, after a reservation had been asked for. For each the audit's list of cash was that of the statements.
By reading, no block can commit two cycles, since the second commit needs this ledger's receipt of its lock. Nothing was found.
