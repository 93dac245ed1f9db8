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

Before a repair, the schedule does not tell an early cycle from one that is still to come. So the read also asks five authorities which cycle they last cut, and takes the third highest answer.
A trade is due if a cycle up to that one has yet to try it. `Cutoff` still goes by the clock then. That is sooner than the schedule's next cut-off, and close to the one that a repair would set.

## Tests

`TestFundingCountsWhatAnEarlyCycleHasYetToTry` printed `got 1 0 1, want 2 10 0`. `TestFundingNamesTheCutoffThatItsNeedsAreFor` failed for as long as the command went by its clock.
`TestFundingIsForACutoffThatIsStillToSettle` holds the new field.
`TestFundingListsWhatEarlyCyclesPutAtRisk` makes whole reads, before and after a repair, with two authorities that lie about the last cut. The case was not run on real processes.

## Cost

One more field in the SDK, and one more round of `GetInfo` in each read. It needs five authorities, as the read already did.
A read begins again if its obligations show a cut that the answers did not, and that cut has yet to try a trade of a later day. If that happens twice, the second read's pages are fetched once more.

## The attempt to break it

**By test, the first fix was incomplete.** It did nothing until the repair. A read made during the halt still set the open cycle's purchase against the dated sale, and asked for nothing.
The early cycles try the sale first whether or not a repair comes, so that broke B3. The new test printed `before a repair: got 1 1 [], want 2 0 [sale]`, and the question about the last cut mends it. The list of what is at risk after a repair was right.

A cure that was not taken is to move `Day` to that of the open cycle. It would net the open cycle's undated trades against its dated ones, which a repair then puts back to wait.

The tests of funding in test/office, and the guide, pass on real processes. By reading, no other test relies on the changed sentence or on `next_cutoff_ms`.

**By test, the second part was incomplete too.** Two liars and one lagging authority can hide the early cuts, and the liars can still give the newest batches. Cuts made during the read have the same effect.
The read then set the open cycle's purchase against the dated sale again: `two liars and laggards: got 1 1 [], want 2 0 [sale]`.
An obligation that was saved for a cycle proves that the cycles before it were cut. So if one of those will try a trade that the read put under a later day, the read begins again with that knowledge.
No liar can cause that, since an honest authority vouches for each page. Without such an obligation, the read is true of a moment before the cuts, which B3 allows.

The tests of funding in test/office, the guide, and a run of the clerks in test/independent pass with this. The rest was by reading.

- No read that was answered now fails. `GetLastBatch` already needed five authorities that are ready, and `GetInfo` waits for no state machine, so a halt or a netting does not delay it. A silent authority can delay one more round.
- With right clocks, a cycle that has been cut has a day no later than that of the next cut-off. So no member is asked for more near a cut-off, or while cycles wait.

**By test, beginning again had no bound.** If wrong clocks go on cutting during a halt, a member has dated trades in every cycle, and each read takes longer than a cycle, every read shows a newer cut.
Only its context ended it, and `korvane funding` waits for as long as pages arrive. Now a read begins again once. After that it counts the same batches again, which can show no further cut.
`TestFundingEndsThoughEarlyCutsOvertakeEveryRead` printed `4 3 4, want 3 2 3` before that, for the read went on until the test had no more batches.
A draft of that test timed out, because its proceeds made the SDK ask about limits, which the fake authorities do not serve. Its trades are now on hold.

By reading, no other way was found to make `short` too low. A later hold, release or cancellation only takes proceeds away. With right clocks, a read begins again only if it lasts past the next day's first cut.

**A further reader found no fault in the bound.** By test, the new test fails if the bound, the second count or the reset of `OnHold` is taken out. It passed 30 times under the race detector. The rest was by reading.

- The cycle that a second read is given is at least 1, so it cannot be taken for a first read. The last cut that a read knows of only rises.
- A page depends on the settled cycle and the batch alone, holds and cancellations included. So the second count sees the same obligations, and can show no further cut.
- `OnHold` is the only sum that counting keeps outside the forecast, and the question about overruns comes after the second count.
- With the reads that commits can begin, the pages are fetched nine times at most. The second count takes the shards one by one, so it is slower than the first.
