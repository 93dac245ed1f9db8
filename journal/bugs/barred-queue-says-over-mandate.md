# barred-queue-says-over-mandate: a bar rejected queued trades with the wrong reason

The review of 761de822 found it.

## How it showed

A suspension rejected a queued trade as `OVER_MANDATE`.

## Cause

The mandate was looked at before the bar.

## Fix

From version 3 the bar gives its own reason.

## Tests

`TestABarGivesItsOwnReasonToWhatIsQueued`.
