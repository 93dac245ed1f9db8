# edge-overrun-made-up: an authority whose council lagged could report an overrun that there was not

## How it showed

By reading the independent check's rule that an overrun is of a trade that can have been over, and then by test. No run on real processes is known to have shown it.
`GetOverruns` could give a `mandate_cycle` in which no trade of the caller was over its mandate. If three authorities did that at once, a funding read asked for too much. It never asked for too little.

## Cause

An authority waits until its council has reached the request's batches, but its outlook then takes all that the shards have saved, and a shard may be further on.
If the council lacked a commit that the shard had passed, the outlook judged the newest trades as if that commit had made no room in the mandates.

## Fix

An outlook is given the council's height. It reports no overrun of a mandate for a trade that was saved above that height, for a later cycle than the oldest without a commit.
The request's batches are all at or below that height, so nothing that an answer must cover is left out. `dated_cycle` says only what may have no room, and is as it was.

## Test

`TestAnOutlookMakesUpNoOverrunWhileTheCouncilLacksACommit` printed `got [{Mandate:2 Dated:0} {Mandate:2 Dated:0}], want [{Mandate:0 Dated:0} {Mandate:2 Dated:0}]`.
Its second venue has a true overrun of the later cycle at the council's very height, which must still be reported. Three other tests now give their outlooks the height, and expect what they did.
With the fix `TestShortRun` passed once, and applied its rule against a hidden overrun 438 times, and that against a false one 101 times.

## Cost

At most one more copy of a small table in each outlook. No format changed.

## The attempt to break it

A second reader found no fault.

By test, the new test fails without the rule. It also fails if the rule begins at the council's own height, or ignores the height, and so does `TestAnOutlookForetellsWhatTheLimitsReject`. So a rule that hides a true overrun in either way is caught.

The rest was by reading.

- No overrun that a funding read needs is hidden. The read counts only what its batches saved, and the authority waits until its council has passed the blocks of those. An authority that cannot wait leaves every trade in doubt.
  The outlook begins after that wait, and reads the height under the same lock as the mandates and the last commit.
- Runs are counted by cycle and then by height, and all shards cut at one place in the log. So no run at or below the council's height is counted after the table has been copied.
- The council decides as it did. An outlook works on copies of the tally's tables, only `GetOverruns` reads the new one, and every run is still judged and counted as before. So the open amounts and `dated_cycle` are the same too.
