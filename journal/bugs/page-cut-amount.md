# page-cut-amount: large amounts were cut off

Found by the review of 0856bba, in a browser. 35,761,000.00 read as 35,761.

- **Cause.** The table of funding had half the page.
- **Fix.** It has all of it, and numbers do not wrap.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`.
