# check-late-copy-under-a-former-venue-key: the independent check called a right refusal a broken promise

## How it showed

`TestShortRun` failed once with G2 broken, at "no amendment refuses a retry or a cancellation of what is saved".
A venue's trade was refused as `KEY_REPLACED`, signed again with the new key, and saved. A copy under the old key was ordered five batches later, and was refused again.

## Cause

The service was right. G3 gives a replaced key's row `KEY_REPLACED` "unless that very row was saved", and G2 names that exception. The judge went by the trade's identity alone.

## Fix

The judge allows that refusal of a venue's row only if its key had already been replaced in the cycle for which the trade was saved. A retry by the key that had it saved must still get its answer.

## Tests

The record of the failed run was judged again with `-judge`, and now keeps every promise. `TestOnlyTheKeyThatHadAVenuesTradeSavedMustGetItsAnswer` (test/independent) fails without the fix, and also if the judge excuses every such refusal.

## Cost

None.

## The attempt to break it

A second reader took the three calls from the record. The old key's row was refused, the new key's was saved for cycle 66, and the same bundle of the old key was refused again, as PROTOCOL.md says it must be.
By test, the judge still blames the refusal of the key that had the trade saved. It is stricter than G3 in two cases that the load was not seen to make: a former key's row with other terms, and one whose trade a still earlier key had saved. Those were left as they are.
