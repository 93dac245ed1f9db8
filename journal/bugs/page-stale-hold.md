# page-stale-hold: an approver was told that a released side was on hold

Found by the review of 0856bba, in a browser. She approved it, and it settled.

- **Cause.** The page read the first instruction.
- **Fix.** A record has `on_hold`. The page also says that any instructor can release it.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`.
