# intake-2: replayed modifications stalled a shard, and so every cycle, for minutes

## How it showed

One member gave one trade many versions, and one Byzantine authority had copies of those rows ordered again, within its budget of no-op rows. Other members' trades were not acknowledged within 30 s.

## Cause

Each modification, whatever its answer, bisected the trade's records twice. `GetStatus` did so once for each row, under the shard's read lock and outside the cores that readers share.

## Fix

Each saved modification has a second record, under the trade, the party and the version that it replaced. A retry, a stale version and a jump ahead take one or two lookups. A new version searches only the modifications that the other party has made since the sender's last, so each is passed once. `GetStatus` still searches, but in its caller's turn at the readers' cores, and without the shard's lock. Versions have no limit, which would have broken H4.

## Tests

`TestAModificationCostsAShardAFewReadsHoweverManyVersionsItsTradeHas` printed `each replay reads 51 records` and `each new version reads 45 records`, and now allows 8. The first case is `TestReplaysOfOneMembersRowsDoNotHoldUpEverybodysCycles` in test/byzantine, behind `-replays`. Throughout its replays of modifications, trades were now answered within 0.4 s and settled within 1.5 s.

## Cost

One more record of about 30 bytes for each modification, for good.

## The attempt to break it

A second reader looked, by reading, for another row whose replay costs more than a few lookups: modifications by a former key, sides that are refused after the longest search, requests, and new versions that the two parties make in turn. They also checked that the new records are never archived, so that `GetStatus` does not wait for that folder. Nothing was found.
