# 29. Wrong clocks

Two runs on separate machines, with `date -s`, showed that clocks could stop the service.

- Five authorities' clocks ran 8 days ahead for 10 s. About 2,000 cycles were cut, today's trade date was forgotten, and the next cut-off
  was 173 hours away. Motions wait for a cut, so nobody could mend it. `korvane status` said SETTLING.
- Five clocks each ran 10 minutes ahead for a second, never two together. Their votes added up, and 28 cycles were cut early.

A third finding was that a running feed kept the old schedule after a motion had shortened the cycle.

The options below were compared by reasoning. Only the one chosen in each section was built.

## A time that does not jump

A node reads the wall clock once, and then counts running time (package `steadyclock`). Auth tokens, cut-offs, timelines and metrics all use
that time. The window of trade dates, the lapse of batches and the expiry of motions follow the schedule in the log, and read no clock.

| running time from | why not, or why |
| --- | --- |
| Go's monotonic clock | A time server can slew it together with the wall clock, so fast slewing would go unseen. It also stops while a host is suspended. |
| `CLOCK_BOOTTIME` | It counts a suspension, but is slewed too. |
| **`CLOCK_MONOTONIC_RAW`, plus the time suspended** | Nobody can set or slew it. One reading of the node's time took 741 ns, and there is one for each call, not for each row. |

A crystal drifts, so the node follows the wall clock by up to 500 parts in a million while the two are within 2 s. Beyond that it stops following,
or a clock that stayed wrong would pull it along. A process can be paused between its readings of two clocks, so a reading that took over 1 ms is taken again.
Suspension and slewing are tested only with a made-up source. No real host was suspended.

A true correction looks just like a false jump. We thought of accepting a jump when it agrees with the cut that the log has just ordered. But while
overdue cuts are made up after an outage, any clock that has jumped back agrees with one of them. So a restart is the only way to accept a new time.

## Votes that expire

| option | why not, or why |
| --- | --- |
| Forget old shares in the tally | A Byzantine authority keeps its own copies. |
| A vote names the last closed cycle | Votes still add up within a cycle, and catching up would take a block for each cycle. |
| A vote names the signer's time | Five honest clocks would have to fall in one window, and wrong ones can be wrong alike. |
| The log refuses a cut that is not due | It puts the clock inside consensus. |
| A new round of votes every few seconds | A block every few seconds for ever, and votes still add up within a round. |
| **A new round every minute, and when an authority restarts** | A node's time does not jump, so a wrong one comes right only by a restart. That is the moment to end the round. |

Five authorities' votes begin a round, and each joins in when it hears another ask. None does so when a cut is due or near by its own clock. So no renewal
gathers its five votes while five honest authorities want a cut, and neither a cut-off nor catching up waits for one. A Byzantine authority can hold back
a renewal that three honest ones have signed, and spoil one set of votes with it, which costs that cut one more block. It can also cause a renewal every second. We reckon
that at 35 MB a day in each audit log. We did not measure finality before and after.

Two things would have gone wrong, and were found by reading. The log's hold before a cut looked up the cut by a root of zeros, so an authority with a slow
clock would have held the log for a cut that had already come. And the clock learned the round only from the council, which takes no block while it nets.

## Forgetting dates

Each authority keeps a date in a file, which advances only by running time, and votes for no horizon beyond it. It may also take the date that five others have
already voted for, so that its own downtime does not add up. A count in memory would never reach a day on a node that is restarted daily. A count of hours
in the log would survive a new disk, but needs one more kind of entry. The cost is that an outage of the whole council lengthens retention by as much, for good.

## The repair

The motion names the open cycle and its new cut-off, and its fifth approval enacts it. Setting the schedule back broke four assumptions.

| assumption | now |
| --- | --- |
| A motion whose time has passed cannot be proposed again | Each motion states how many repairs came before it. A highest time so far would have refused every new motion for 8 days. |
| A motion lapses at a time | By the wrong schedule, the repair would have lapsed already. It lapses when its cycle is cut. |
| Cut-offs rise with the cycle | Batches lapse by the sum of the cycles' lengths, or a repair would revive them. The feed's wait would have been negative, and panicked. |
| The oldest unsettled cycle has the oldest window of dates | The horizon goes by the earliest day of that cycle and all later ones. |

Not mended: early cycles use up the carry limit, and all must settle before the next. The archive's present day never goes back, so until the wrong date arrives all
new history shares one index. After an error of years, that would be a reason for a new genesis. We did not limit how fast overdue cuts are made, for that would slow recovery from a real outage.

## Feeds, and the eve

The feed looked for an amendment only if a cycle came earlier or later than it expected. It never asked early, so it never saw a shorter cycle. Now every response names its
node's edition, and the SDK refreshes in the background and wakes its feeds.

The eve that [journal 25](runs/25-reviews.md) suspected was a real fault. It also kept the council "busy", which puts off checkpoints. An eve now names its schedule, and a new schedule forgets the old eves.

## What the tests show

With each fix taken out again:

| test | fails with |
| --- | --- |
| faults: `TestFiveClocksJumpAndNoCycleClosesEarly` | cycle 19 was cut before its time |
| faults: `TestWrongClocksAtDifferentMomentsDoNotAddUp` | 28 cycles were cut before their time |
| faults: `TestOperatorsRepairTheScheduleAfterARestartWithAWrongTime` | today's trade is `FORGOTTEN` |
| faults: `TestARunningFeedFollowsAShorterCycle` | the feed has not caught up after 40 s |
| charter: `TestAnEveOfAnOldScheduleKeepsOutNoSurvey` | checkpoints are put off |

The tests move clocks through `test/clockshift`, which only programs built for tests import.
