# tolerance-leaks: a seller can find a buyer's tolerance, and take it all

**This bug is open, and no whole fix is possible while P1 and P3 stand.** The review of 0856bba listed it.

## Cause

P1 says that sides match only within the tolerance, and P3 that they then do. So each answer tells the seller whether its cash was within it. The proof of a trade also has the buyer's signed side, tolerance and all.

## Why the suggested cures do not cure it

None was built. The first is refuted by a test, and the rest by reasoning.

| cure | why it fails |
| --- | --- |
| Limit trial sides, for each side or for each pair of members | A seller needs none. It asks a little more in each real trade, and the first side that misses shows the edge. To stop that, one honest mistake would have to end a pair's tolerance for good. Without trade ids, honest sides that come before their partners are also the same rows as trials, so a limit would strand them. |
| Hide the tolerance in proofs, behind a salted hash | This would slow a seller down, and no more: one proof tells it unseen what otherwise takes many trades. The proof also shows the buyer's consent to the cash that settled, which P2 promises. |
| Settle the lower of the two amounts | The seller would gain nothing. But it has not signed for that amount, and P1 says that its own settles. |
| One public tolerance, as in T2S | Nothing is then private, and every seller can take it all. |

What holds is that a buyer never pays more than it has signed for, and that no read gives its tolerance before a match. A buyer that does not trust its seller should give none.

## Tests

`TestASellerCannotFindATolerancesEdgeByTrial` and `TestASellerCannotFindATolerancesEdgeByTrading` are expected to fail. In the second, one side in 25 misses.
