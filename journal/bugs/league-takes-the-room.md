# league-takes-the-room: four members of equal weight can take all the room that an outage hands on

- **Severity:** delay
- **Who is affected:** All members, after an outage of over an hour, on a network that has set no weights.
- **What happens:** Four colluding members can use up the catch-up capacity. Other members' trades are then accepted `carry_cycles` + 1 cycles late, which is 20 minutes by default. No trade is lost.
- **What to do:** Operators should set the members' weights.

## Record

The review of 0856bba found it. **After long outages it still costs others some cycles.**

## How it showed

After ten missed cycles, two pairs without funds fill the room, and a fifth member's queue is put off.

## Cause

Each pair may have half, and only weights tell a league from the largest firms ([entry 73](../73-queues-after-an-outage.md)).

## Fix

Missed cycles also hand on a spare. A pair may take only half of what is left of three quarters of it, and the last quarter is kept as portions ([entry 90a](../90a-room-and-waits.md)).

The spare shrinks after 8 missed cycles, and is gone after 16, since the other room then fills the largest cycle. What does not fit is now withheld, and handed on once the trades that took that room have had their tries.
Before, a league that went on sending kept another member's queue of 80 down to four a cycle. It is now saved in the two cycles after those tries.

## Cost

No cycle or book is larger than before, but a league can have a second large cycle. A large league still leaves a member no more than its portion, as it can in any cycle.

## What is still open

Others wait for those tries. 34a895fd took a spare out of the first cycle's room instead. But ten hours of trades then no longer
fitted in one cycle, which `TestTenHoursOfOutageAreClearedByOneCycle` showed, so that was undone. A spare on top (5a46f71d) does not fit in 8 GB.

No rule for one cycle can have both. Ten hours of the market are 4.84 million trades, of the 5.1 million that a cycle may hold, and that test has two pairs send them all. A shard knows nothing of funds,
so to it those are the league. Only weights tell them apart.

## Tests

`TestALeagueOfEqualWeightsLeavesOthersTheRoomOfMissedCycles`, `TestTheSpareOfALongOutageIsHandedOnOnceABookCanHoldIt` and `TestNoLeagueTakesAMembersPortionOfTheSpare`. The first has a case of a long outage, which is expected to fail.
