# honest-members-named-spenders: honest members are named as having spent netting's budget

The review of 0856bba found it.

## How it showed

In one contested cycle of 30 million, 61 were named ([entry 69](../69-priced-netting.md)), which excuses unfair exclusions.

## Cause

Above 6.3 million obligations, an account has only a few steps for each debit.

## Fix

**It is only partly fixed.** From version 3 a round sorts no places that nobody could take, and a member may draw further steps from a reserve of four times the shared ones ([entry 90b](../90b-fairer-netting.md)).
In a small book with the limits of one of 7 million, where cash is a tenth of what is needed, version 2 names four and version 3 none. With those of 30 million, they name 25 and 9. No book of that size was run.

Commit 0579c5ac gave each account 128 steps for each debit at any size. That would give a hostile book of 30 million up to 14 times the reserve, so it is not taken over.

## Tests

`TestHonestDealersAreNotNamedAsSpenders`. `TestHonestDealersAreNotNamedAsSpendersInTheLargestBooks` is expected to fail.
