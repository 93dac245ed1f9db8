# page-hold-rejects: a hold got an undated trade rejected with no warning

Found by the review of 0856bba, in a browser. It was gone at the fourth cut-off.

- **Cause.** Nothing said that a held trade uses up its cycles.
- **Fix.** The dialog and the status say so, and the rejection is listed. The rule is the network's, and is unchanged.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`, `TestTheGatewaysPageInAnOutage`.
