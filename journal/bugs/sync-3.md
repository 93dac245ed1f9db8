# sync-3: unmatched sides had no total

## How it showed

The unmatched sides of 75 members needed 2.21 GiB of live heap in one shard, on a host of 2 GB.

## Cause

Sides were counted only by sender, and each shard allowed the whole limit.

## Fix

The genesis has `side_total`, which a motion can change, and which the shards divide. Half is common, and half is kept in a portion for each member. One sender may have a sixteenth. A side that completes a pair needs no room.

## Tests

The first case printed `the unmatched sides of 75 members need 2.21 GiB of live heap`. It is now `TestAllMembersCannotMakeAShardOutgrowItsHostWithUnmatchedSides`, in which all 600 send such sides until they are refused, and may use 256 MiB.
They use 164. `TestUnmatchedSidesHaveATotal` covers the portions, restarts and a lowered total.

## Cost

By default a sender has 12,500 unmatched sides, and not 32,768 in each shard. Eight members in league can hold the others to their portions of 166, until their sides expire or their keys are replaced, or a motion raises the total.
P6 said that a side keeps out no row of anybody else's. No total can keep that for other sides beyond their senders' portions, and P6 now says so.

## The attempt to break it

A second reader tried to take another member's portion, and a test showed that sides which had expired did so. That is fixed as [intake-expired-sides](intake-expired-sides.md). By reading, the total holds through restarts, lowered rules, repairs of the schedule and replaced keys.
