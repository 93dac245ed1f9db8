# knockon-narrowed: a test no longer read all of a hostile member's feed

Restored. Found by reading, in the review of 0856bba.

Since bd4d95e1, `TestTwoMembersCannotLearnAThirdsBalanceOrHaveItBlamed` read only the rejecting cycle, because a late cycle adds an outcome. It reads from cycle 1 again, wants exactly one outcome for each cycle that tried the trade, and checks each for the amount.
