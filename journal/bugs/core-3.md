# core-3: a replaced key got a reservation after the ledger had taken the amendment

## How it showed

One block had the receipt that committed a cycle, and then the cut that replaced a member's key or suspended it. The ledger took the amendment, and then locked that member's blocked reservation.

## Cause

The commit checked the keys and bars of blocked reservations in the middle of the block. An amendment later in the block goes first in the instruction.

## Fix

They are checked only when the block ends. They still go ahead of the next cycle's lock, because since [known-1](known-1.md) that never shares an instruction with a commit.

## Tests

council: `TestABlockedReservationHeedsAnAmendmentInTheBlockOfTheCommit` is the first case. It printed `the ledger took the amendment, and then reserved 100 of Ada's cash`, and now passes.

## Cost

None.

## The attempt to break it

A second reader tried, by reading, the other orders within one block: a new reservation, a draw or a release before and after the cut, an abort that travels with a lock, and a block that waits for its job.
In each, a step that the ledger takes after an amendment was checked after it. Nothing was found.
