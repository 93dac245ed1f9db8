# day-statement-changes: no day's statement was written while any cycle was early

**Found by.** The review of 0856bba, by reading.

**How it showed.** After clocks had run ahead, even last week's statement was refused.

**Cause.** The command looked only at the latest cycle.

**Fix.** The command and the gateway state a day if the first cycle after it was on time. The day on which cycles ran ahead, and later ones, still wait for a cycle that is on time: a repair may move their cycles, so none is stated before that.

**Cost.** One more read, while cycles are early.

**Tests.** `TestADayThatEndedOnTimeIsStatedWhileLaterCyclesAreEarly`.

**What is left is no bug.** Early cycles belong to one day if the schedule is repaired, and to another if the clock catches up with it. Until one of those happens, no statement of that day could keep its bytes. Each cycle's own statement can be had meanwhile.
