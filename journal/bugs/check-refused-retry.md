# check-refused-retry: the check passed the refusal of a retry of an applied event

## How it showed

In a real record, the result of a deposit's second try was changed from `applied` to `refused`. The check passed it. An issuer who got that answer might mint again under another id.

## Cause

The check took all tries under one id for one event, and kept only the first that was applied.

## Fix

A try that has the very terms of an applied one, and was sent after that one's answer, must not be refused. Tries that race each other are still not compared.

## Tests

One case in `TestBrokenRecordsFail`, which the check passed before the fix. One in `TestGoodRecordsPass` uses the id again for other terms. Seven real records still pass.

## Cost

None.

## The attempt to break it

By reading, and with [the records that tried the rule for reads](check-read-out-of-order.md#the-attempt-to-break-it). No lawful refusal of such a retry was found. The council keeps every answer for good, and a former key's retry of the very row that used its id is still answered.
A replica that lags has no other answer for an id that was applied. The retry counts as sent 1 ms before it was due, so rounding cannot make two tries that race look ordered.
