# blip-ends-slow-clock-wait: a short pause ends a wait for funding that goes by a slow clock

The attempt to break the fix of [slow-clock-hides-outage](slow-clock-hides-outage.md) found it, at c5ea5fac.

**How it shows.** Two authorities are down, and two are 20 s slow. One more pauses for 2 s while a cycle waits for funding. The trade is rejected after under half of its time.

**Cause.** The right clocks went by how slow the fifth was at present, and by the schedule while fewer than five worked. The return of the two that were down ended a wait early too.

**Fix.** An authority remembers by how much the cuts were late, and until when. A cycle of that spell has opened so much later, whatever comes after.

**Cost.** None without a slow clock.

**Tests.** `TestAWaitThatGoesByASlowClockKeepsItsLength` and `TestPulsesThatHaveWaitedOutAPauseLengthenNoWait`.
