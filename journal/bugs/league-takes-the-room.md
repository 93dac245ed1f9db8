# league-takes-the-room: four members of equal weight can take all the room that an outage hands on

The review of 0856bba found it.

## How it showed

After ten missed cycles, two pairs without funds fill the room, and a fifth member's queue is put off.

## Cause

Each pair may have half, and only weights tell a league from the largest firms ([entry 73](../73-queues-after-an-outage.md)).

## Fix

**There is none yet.** Weights from settled business would need the shards to hear of outcomes.

## Tests

`TestALeagueOfEqualWeightsLeavesOthersTheRoomOfMissedCycles` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That a large member keeps its usual room for dated trades and sides, or its room after an outage, beside a league, unless weights are set.**
