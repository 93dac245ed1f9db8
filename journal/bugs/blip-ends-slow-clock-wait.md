# blip-ends-slow-clock-wait: a short pause ends a wait for funding that goes by a slow clock

**This bug is open.** The attempt to break the fix of [slow-clock-hides-outage](slow-clock-hides-outage.md) found it, at c5ea5fac.

**How it shows.** Two authorities are down, and two are 20 s slow. One more pauses for 2 s while a cycle waits for funding. The trade is rejected after under half of its time.

**Cause.** `leadOverCuts` gives zero while fewer than five authorities work, so the right clocks go by the schedule again.

**Fix.** Not tried. It could keep the last lead that five gave.

**Test.** `TestAPauseDoesNotEndAWaitThatGoesByASlowClock` is expected to fail.
