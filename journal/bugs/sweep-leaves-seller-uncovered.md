# sweep-leaves-seller-uncovered: a funded trade without a turn was rejected in a third attempt

A review found it by reading, and a test of the council showed it.

**How it showed.** Withdrawals abort two attempts at a day's last cycle. Between them, the buyer of a trade without a turn deposits its cash. The third attempt rejected the trade as `LAST_DAY_OVER`, though both parties had the funds.

**Cause.** The third attempt has only what the second has covered. The sweep asked for the seller's bonds to be covered only if the buyer could pay.

**Fix.** From version 4 it asks for both accounts.

**Test.** `TestASweepCoversTheSellerThoughTheBuyerCannotPayYet` failed first.
