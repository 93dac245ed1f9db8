# audit-fails-new-absence: the audit failed an honest history with two outages

The independent judge found it, in seed 14 of the whole-node simulation.

- **How it showed.** "Rejected without the time to fund that an outage took from it", of a trade that late cycles had spared until that time was served.
- **Cause.** Word of a second outage came in the block of the commit, and ahead of it. The council went by the new absence, and the audit by the old one.
- **Fix.** The audit allows either order there, as it does for all else in such a block.
- **Test.** `TestAHistoryWithANewOutageInTheBlockOfACommitPasses`.
