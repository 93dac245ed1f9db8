# page-small: four small faults of the gateway's page

Found by the review of 0856bba, in a browser. An ended shaped trade offered Hold and Cancel. Right passwords used up tries. U+202E reversed a row. A list of 1,000 hid the rest.

- **Cause.** Each was an omission.
- **Fix.** A shaped trade is what its parts are. A right password gets its try back. Characters that set the direction are spelt out. A list can be made longer, up to 100,000.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`, `TestACrowdCannotShutOutAUsersOwnHost`.
