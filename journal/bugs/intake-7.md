# intake-7: the sides of an open forward trade were answered `FORGOTTEN`, and the trade settled later

## How it showed

Once the trade date was forgotten, a retry of either side, its withdrawal and `GetSides` all said `FORGOTTEN`, against D4 and P2. The independent check saw the same (check-3).

## Cause

Only the trade had a copy that outlasts its trade date. The sides' records are archived with that date, and were not looked for.

## Fix

Each side that is acknowledged with such a trade gets a lasting copy, with its acknowledgement. That covers both sides of a pair, and sides that are retries of a signed trade. The copy is found for as long as the trade is. Any other side of that date is still `FORGOTTEN`, and no archived record is read.

## Tests

`TestTheSidesOfAnOpenTradeKeepTheirAnswersPastTheRetentionCutoff` is the first case. It printed `a retry of an acknowledged side is answered "FORGOTTEN", while its trade waits to settle`. `TestSidesThatAreRetriesOfASignedTradeKeepTheirAnswersPastTheRetentionCutoff` failed in the same way.

## Cost

About 100 bytes in the lasting index for each such side, and one lookup when a dated side is acknowledged. A side's two records each gain the number of a cycle.

## The attempt to break it

A second reader looked, by reading, for an acknowledged side that gets no lasting copy (the earlier of a pair without a trade id, one that a signed trade overtakes, one that comes late), and for a copy that outlives its trade or answers a former key's probe. Nothing was found.
