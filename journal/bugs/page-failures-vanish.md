# page-failures-vanish: rejected trades and refused transfers left every list

Found by the review of 0856bba, in a browser. The page said that nothing was failing.

- **Cause.** It listed only what was open.
- **Fix.** It lists the trades rejected since 288 cycles before the login, and the refused and provisional instructions. `ListOpen` gives those, newest first.
- **Cost.** An index, which the first start builds.
- **Test.** `TestTheGatewaysPageShowsThePresent`.
