# intake-8: expired sides hid live ones from `allegements --most-each`

## How it showed

A sender had one expired side and one live one. A list of one from each sender was empty, and had no further page.

## Cause

Expired sides leave memory only with later batches, and meanwhile took the places that `most_each` allows.

## Fix

Only live sides take those places. Expired ones still count against the length of a page, so a list goes on over as many pages as it needs.

## Tests

`TestExpiredSidesDoNotHideLiveOnesFromAShortList` is the first case, and printed `got [], and more pages: false; want ada's side A2`. `TestAShortListGoesOnPastPagesOfExpiredSides` also got an empty list.

## Cost

A page that begins among one counterparty's sides counts the earlier ones, in memory.

## The attempt to break it

A second reader followed pages that begin among expired sides through the shard and the SDK, by reading, and the lists held. The same cause was at work elsewhere, though: expired sides also took up room in the limits. A test showed it, and it is fixed as [intake-expired-sides](intake-expired-sides.md).
