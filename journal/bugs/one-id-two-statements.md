# one-id-two-statements: two different messages had one id

**Found by.** The review of 0856bba.

**How it showed.** The camt.053 of a day so far and that of its one cycle differed in their closing balances' type. semt.002 had the same fault in its frequency.

**Cause.** The id covered only the first and the last cycle.

**Fix.** It also covers whether the statement is interim, and whether a semt.002 of one cycle is that of a whole day.

**Cost.** Those messages have other ids than 0856bba gave them. All others keep theirs.

**Tests.** `TestTwoMessagesHaveOneIDOnlyIfTheyAreTheSame`.
