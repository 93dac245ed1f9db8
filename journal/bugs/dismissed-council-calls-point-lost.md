# dismissed-council-calls-point-lost: a true point was called lost on the word of a council that had been replaced

## How it showed

The attempt to break [reads-wait-for-lost-history](reads-wait-for-lost-history.md)'s fix found it. A recovered council's old nodes came back where they could not hear the ledgers. A client with the first genesis asked them for a point of the new council, and got `ErrLostPoint`.

## Cause

It asked only that same council whether there had been a handover.

## Fix

It asks ReserveLedger about the council, and the council about a ledger.

## Cost

A read that finds a point missing asks one other group before it says so, and so waits while that is away. It was not timed.

## Tests

`TestAPointOfARecoveredCouncilIsNotLostAtTheOldOne`.
