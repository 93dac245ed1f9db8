# tolerance-leaks: a seller can find a buyer's tolerance, and take it all

Open. Listed in the review of 0856bba. No cure has been tried.

## Cause

Each side that does not match tells the seller that the tolerance is lower, and costs it nothing. The first that matches, going down, takes exactly the tolerance. The proof has the buyer's signed side, tolerance and all.

## What a cure needs

Near misses against one side must be limited. But in a dense book without trade ids honest sides are near misses of each other, so a plain count would strand them.
Hiding the tolerance in a proof needs a new signed form of a side, such as the end of a hash chain, of which a proof shows only the link for the difference in cash.

## Test

`TestASellerCannotFindATolerancesEdgeByTrial` is expected to fail.
