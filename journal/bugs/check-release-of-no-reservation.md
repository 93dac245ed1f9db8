# check-release-of-no-reservation: the check failed a good record of a release that named a deposit

## How it showed

Five of 42 random workloads had a release whose `ref` was an event other than a reservation, and which was sent before that event was answered. The service refused each, as it should. The check said that it "was sent before its reservation was answered".

## Cause

The replay holds a release back only for a reservation. The check expected it to wait for any event with that id.

## Fix

The check expects that wait only for a reservation. It still fails a record in which such a release was applied.

## Tests

One case in `TestGoodRecordsPass`, which failed before the fix. The five records now pass.

## Cost

None.

## The attempt to break it

See the [second reading](../runs/changed-tests-correctness.md#the-checks-former-leaders-and-releases). Nothing was found.
