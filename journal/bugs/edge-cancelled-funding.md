# edge-cancelled-funding: while cycles waited, funding counted a dated trade whose cancellation was sure to win

## How it showed

By reading, in the attempt to break [check-1](check-1.md). In a halt, two members cancel a purchase that is due tomorrow. The funding read went on counting it as coming in, so it asked for nothing to fund a sale of that day.

## Cause

A cancellation counted as sure only if no earlier cycle was waiting. But a waiting cycle that closed before the settlement date cannot settle the trade.

## Fix

The feed holds the cancellation's cycle against the first one that would try the obligation. The SDK's sums use the same function, `Network.FirstCycleFrom`, which also allows for a repair of the schedule.

## Tests

`TestATradeThatIsCancelledBeforeItsDateIsNotCountedWhileCyclesWait` listed both trades before the fix. `TestTheFirstCycleOfADayIsFoundAcrossChangesOfTheSchedule` holds the function against a plain search.

The judge of test/independent had the old rule, and so broke B3 in a run that cancelled such a trade. It now demands that a trade is left out exactly if it waits for its date in every cycle before the cancellation's.
The same record then passed.

## Cost

None.

## The attempt to break it

By reading, a second reader held the feed's rule against the council's, for a cycle that was cut early, a repair between two waiting cycles, a hold and a shaped trade.
The rule asks only for the days of closed cycles, which no amendment changes, so honest authorities give equal pages. Nothing was found.
