# edge-barred-funding: in a halt, funding counted on deliveries from a suspended member

## How it showed

In the attempt to break [check-2](check-2.md). The operators halt, suspend a member, and resume. Another member had bought from that one and sold on. Its funding read said that there was nothing to fund, and its sale failed.

## Cause

A suspension or a delisting rejects all that is unsettled, but only when the next cycle is decided. Until then the obligations are open, and the SDK summed them like any others.

## Fix

The SDK looks through the amendments, and counts nothing as coming in from an obligation that was saved before such a bar. What goes out still counts, since an attempt that has begun may yet settle it.

## Tests

`TestFundingCountsOnNothingFromAMemberWhoWasSuspendedInAHalt` printed `"sale" is carried in cycle 4: bob lacked 1 of XS0000000017`.

## Cost

Until the next cycle is decided, a read may ask for funds for a trade that will be rejected.

## The attempt to break it

A second reader tried a suspension that is lifted within the halt, a trade saved after that, and a delisting. `TestFundingTellsWhatWasSavedBeforeALiftedBarFromWhatWasSavedAfter` passed at once, and is kept.
By reading, the SDK's rule is the council's, and its refresh waits for an amendment that is enacted and not yet sealed. A trade that will be rejected as `OVER_MANDATE` or `DATED_LIMIT` is still counted as coming in.
Only its cycle decides that, B3 speaks of obligations that all settle, and `worst` covers it. See [edge-funding-condition](edge-funding-condition.md).
