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

A second reader found no way to make a kept chunk stale or false, by reading. The lookahead and the shards take their cuts from the same state machine, whose last cut only rises, also after a repair of the schedule.
A peer answers only once its shard has reached the asker's height, which is past the cut, and three must give the same hash. Such a chunk has no cancellations or modifications, and a count changes none of its terms.
Nothing is kept over a restart. The race detector found nothing in the tests, and every use of the kept chunks holds their lock.

Two faults were shown by tests in authority, and are fixed.

| what went wrong | what the test saw | fix |
| --- | --- | --- |
| A count that failed dropped the chunks that it had not come to. With more than eight shards, one failed fetch can do that. | `TestAnOutlookThatFailsLosesNoKeptChunks` fetched all 289 cycles again. | A count that fails drops chunks only if the kept ones are at their bound. |
| A count took a chunk from every further shard once it had no more room, and kept the peers' ones. | `TestAnOutlookIsBoundedHoweverManyShardsThereAre` held 16.8 million obligations from 256 shards, and `TestTheKeptChunksAreBoundedThoughEveryOutlookFails` kept as many. | A count stops at its bound, and the kept chunks have the same bound. An answer that is marked as incomplete may now lack more. |

The 128 MB were always the terms alone. A member can give each obligation a run of its own, which took 64 bytes in a kept chunk, and 104 in a count if it is dated or from a venue.
That broke the promise, and is fixed as [edge-open-amounts-memory](edge-open-amounts-memory.md).

A third reader found no other fault in those two fixes, by reading. A count that has run out of room is incomplete whichever shards it passed over.
