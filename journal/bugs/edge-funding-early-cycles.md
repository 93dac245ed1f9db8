# edge-funding-early-cycles: after a repair, funding left out trades that the waiting cycles would try

## How it showed

By reading, and then by a test. Wrong clocks cut six days of cycles during a halt, and the operators repair the schedule. Those cycles keep their days, and settle first once settlement resumes.
So they try a sale that is dated tomorrow. A funding read listed that sale under tomorrow, set a purchase of the open cycle against it, and asked for nothing on either day.
The sale was not among those at risk either. A member who went by the read would be short, and the early cycles would use up the sale's days (B3).

`korvane funding` could also name a cut-off that its figures were not for. While cycles were early, it named that of a cycle which had settled.
If a day's last cut-off passed during the read, it named the next day's first, beside needs that left out that day's trades.

## Cause

The SDK took a trade as due if its settlement date was no later than the day of the next cut-off. After a repair, a cycle before that cut-off can have a later day.
The command worked out the next cut-off a second time, by its clock alone, once the read was over.

## Fix

A trade is also due if the next cycle to try it has fallen due, which the early cycles do at the repair. It is then summed in that cycle's turn, and can be listed as at risk.
Without a repair, nothing changes.

`Funding` has the `Cutoff` that it is for. The command prints that, and says so if it has passed.

Before the repair, an early cycle that has yet to settle is not told from one that is still to come, and the trade is listed under its date.
Such cycles either settle at once, or wait in a halt that only a cut can end.

## Tests

`TestFundingCountsWhatAnEarlyCycleHasYetToTry` printed `got 1 0 1, want 2 10 0`. `TestFundingNamesTheCutoffThatItsNeedsAreFor` failed for as long as the command went by its clock.
`TestFundingIsForACutoffThatIsStillToSettle` holds the new field. The case was not run on real processes, and no test has the list of what is at risk after a repair.

## Cost

One more field in the SDK.

## The attempt to break it

Nobody else had tried when this was written.
