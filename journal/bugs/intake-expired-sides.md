# intake-expired-sides: a league's expired sides took a member's portion

## How it showed

A second reader of [sync-3](sync-3.md) had a league use up the total with sides that expire at a cut, and a member its portion. After that cut no side was live, and the member got `SIDE_LIMIT` for each new one, against L2.

## Cause

Expired sides leave memory a few with each batch, the oldest first, and counted until then. That was admitted for a sender's own limit. With a total, the league's sides stood before the member's in that line, and filled the common half as well.

## Fix

A cut takes the sides that it ends out of the counts, and so does the reading of a snapshot. They leave memory as before. Memory does not grow meanwhile, since each batch drops more of them than it has rows. The entry under "Not promised" is gone.

## Tests

`TestSidesThatHaveExpiredTakeNobodysRoom` printed `its sides, once all have expired: got 0, want 40`. It also covers a restart, the limit, the common half and memory.

## Cost

Each entry that cuts cycles visits the expired sides that are still in memory, at most `side_total`. No format changed.

## The attempt to break it

A second reader ran 24 random histories of 120 steps twice, once with a restore from a snapshot after every step and once with none. They mixed floods of sides that expire within a millisecond of a cut-off, cuts, replaced keys and a repair of the schedule. Every reason given, every count of sides in memory and the last snapshots were equal. Memory held at most 666 sides under a total of 1,600, so that run did not press on the total; by reading, a batch drops more expired sides than it can add. Nothing was found.
