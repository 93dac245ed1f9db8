# Outages by time, and backlogs that shrink

## The claim of an outage stands for a time

**Problem.** The log named the time of an outage by a cycle's number, and a motion could give that number another time ([the bug](bugs/longer-cycle-refuses-early.md)). The claim also reached only 32 cycles ahead of the cuts.
A model of mandates' allowances lost 764 of 1,941 good trades to a ten-hour outage with that reach, and none with a reach of 288.

| option | verdict |
| --- | --- |
| Sign the cut-off's time beside the number | Not needed. The root already names the schedule, and a claim counts only under that one, so its number gives its time. A second form would also have had to live beside the first at the switch. |
| Keep the time in each state machine, and compare everything with it | Every rule of waits counts cycles, and would have had to convert. |
| Work out the covered cycles again when the schedule changes | **Chosen.** One function serves the council, the shards and the audit. Only cycles after the open one change their numbers, and none of those has had an attempt. |

The named cycle can span several new ones. The lower end is certain, so that one is covered. A row whose time lies between the two ends is put off, and not refused, until the next cut or claim. Refusing it was the first design, and would have brought the bug back after a shortening.

The claim that the service has been there since a cycle opened names no schedule, and so had the same fault. From version 4 it counts only for a cycle that the log has opened.

An authority used to name every cycle that was not cut, so that a slow clock would agree on one. With the new reach that would be 289 signatures at each retry. It names the 33 at either end.

**Counting.** A cycle whose cut was overdue holds the rows of all the cycles that it waited through, so it counts for all of them, and they for none (`Absence.Counts`). The cut fixes the count, and stores it: working it out later from the overdue cuts [made restarted nodes differ](bugs/earnings-change-after-the-cut.md). Counting when the cycle is netted would give the first cycle behind a ledger's outage the whole outage's count, for rows of one cycle.

## A backlog that shrinks is not slow

**Problem.** A network that never catches up must still reject, so late cycles count as tries once a score of slowness is full. That score also filled on a network that was catching up ([the bug](bugs/backlog-counts-as-tries.md)).

| option | verdict |
| --- | --- |
| Slow only if the backlog is no shorter than 24 commits ago | It needs 24 numbers in the snapshot. A second outage would make the next 24 commits slow. |
| A score of the backlog's growth alone | A network that stays exactly one cycle behind would never reject. |
| Keep the score, and clear it at the shortest backlog yet | **Chosen.** It adds one number, and only ever spares more. A backlog has a floor, so it cannot clear the score for ever. |

Cuts that an outage covers are not growth, or a second outage would hide the shrinking for long. Growth is capped at 8, so a network that was slow for hours spares again within 23 commits of taking 60%.
A backlog that loses less than one cycle in 24 commits can still count as slow. Ten hours' backlog would then take ten days, and trades must end before that.
