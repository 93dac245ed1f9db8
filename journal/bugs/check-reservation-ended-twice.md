# check-reservation-ended-twice: the check passed two applied draws of one reservation

## How it showed

In a real record, a second request for the same end of a reservation, under another id, was changed from `refused` to `applied`. The check passed it.
A beneficiary who got that answer would think that it had been paid twice. Promise 13 forbids that, and the check claims to guard promise 13.

## Cause

The check allowed the second request on purpose, as a retry. But a retry has the same id. The workload format says that an event which cannot be met is refused, and the council answers this one with `NOT_HELD`.

## Fix

Only one event may end a reservation. Tries under one id still count as one event.

## Tests

One case in `TestBrokenRecordsFail`, which the check passed before the fix. One in `TestGoodRecordsPass` tries a draw again under its own id.
The real and modelled records of [the attempt on the rule for reads](check-read-out-of-order.md#the-attempt-to-break-it) were checked with this fix, and all passed.

## Cost

None.

## The attempt to break it

By reading, a second reader found no lawful record that now fails. The council marks a reservation as ending when it orders the first draw or release, so another id gets `NOT_HELD` even in the same block, or while the ledger is out of reach.
The driver sends each event under its own id, and records `applied` only for that id's answer. Tries under one id are merged before ends are counted, and an end with other columns is refused.
