# page-wrong-cash: Find showed the cash that was asked for as settled

Found by the review of 0856bba, in a browser. 9,920.00 had settled, and it showed 9,900.00.

- **Cause.** It showed only the instruction.
- **Fix.** It also gives the matched amount, if that differs.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`.
