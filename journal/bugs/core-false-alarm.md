# core-false-alarm: the simulator said that an honest ledger kept its lock

## How it showed

`TestSeedsWithEverything -seed 7000119` failed with `titlenet still has a lock, or owes a receipt`. About one fresh seed in 2,400 did so, always with a corrupt ledger.

## Cause

The check was wrong. The corrupt ledger let each attempt run to its deadline. The honest one was released by each abort and locked again within milliseconds, and the check looked only every 62 ms.

## Fix

The check wanted a moment, after healing and the members' last answer, at which the ledger had taken every instruction and had no lock, and it wanted the receipts of those instructions.
It still does. Beside a corrupt ledger it now looks for that moment after every block of the honest one. Without a corrupt ledger it is unchanged.

## Tests

That seed passed with the new check, before any change to the council. A planted council that gives no abort at the deadline is still caught (`TestPlantedBugsAreCaught`).

## Cost

None.

## The attempt to break it

A second reader compared the two checks by reading. The old one also ended a run at the first moment without a lock, so the new one accepts no history that the old one would have refused had it looked after every block.
In 16,565 runs of fresh seeds the alarm did not come again.
