# outage-league-takes-room: two members can take all the room that an outage hands on

**This bug is open. The others' queues then clear only at the ordinary pace, and nothing that was acknowledged is lost.**

## How it showed

Ten missed cycles handed on 400 rows, and one pair without funds took them first. Another pair had queued 30, of which 12 still waited after three cycles.

## Cause

What is handed on is added to the part of the total that goes to whoever comes. By default, ten hours of one member's limit are 6 million, and all that can be handed on is 4.8 million.

## Fix

None yet. Sharing it as a cycle's intake is shared would hold the largest member to a fifth, where it needs half. Queues that are let in by rounds would suit both.

## Tests

`TestALeagueLeavesOthersTheRoomOfMissedCycles` is expected to fail.
