# edge-open-amounts-in-a-long-halt: one member could hold up others' reads of open amounts at an authority without a shard

## How it showed

By arithmetic, and then by a test in simulated time. After a day's halt, with 30 ms between sites, a caller who came just after another waited 43.5 s. The SDK gives a call 20 s.
While three authorities each lack a shard, a read needs one of them. Promise 19 says that one member cannot starve the others, and V7 that open amounts can be read.

## Cause

Every count fetched each cycle without a commit from the peers again, and the pause after a count is four times its length.

## Fix

The chunks of cycles that are cut never change, since the shards and the council go by the same cuts in the same log. They are now kept from one count to the next, so a count asks the peers only for what is new.
The time that it took to fetch them earns no pause, since no caller can have that work repeated.

## Tests

authority: `TestAMemberWhoKeepsAskingCannotHoldUpOthersOpenAmountsInALongHalt` waited 43.5 s with nothing kept, and 34.9 s with the whole pause. With the open cycle kept too, it counted 289 of 290 trades.

## Cost

An authority without a shard keeps up to 128 MB until a count no longer uses it. Its first count is as slow as it was, 9 s for each day of the halt. That goes on if its caller gives up, so a later call is answered.

## The attempt to break it

Only its author has tried, with the three faults above.
