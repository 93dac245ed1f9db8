# edge-low-amount-called-complete: beside two liars, the SDK could call an open amount complete that was too low

## How it showed

By reading, during the fix of [edge-open-amounts-without-a-shard](edge-open-amounts-without-a-shard.md), and then by test. Of five authorities, one has counted 9, two lag and say that their 5 is incomplete, and two liars say that 0 is complete.
The SDK gave 5, and did not mark it as incomplete. PROMISES.md says that the answer says so.

## Cause

It counted the answers that called themselves complete, whatever their figures were.

## Fix

An amount is complete only if three complete answers are no higher, so that an honest authority has counted everything and found no more.
While trades flow, two liars among five could then have a true amount marked as incomplete. So the SDK gives the other two authorities a second to add their figures before it marks one.

## Tests

client: `TestAnOpenAmountThatIsTooLowIsNotCalledComplete` printed `are {5 9} false, want {5 9} true`. `TestTwoLiarsCannotHaveOpenAmountsCalledIncomplete` fails if the last two are not asked.

## Cost

A page with an incomplete amount takes two more calls, and up to a second longer. If those two do not answer in time, a true amount may be marked as incomplete.

## The attempt to break it

In a test that was not kept, two liars gave, left out or repeated random figures among five to seven answers, a million times. The amount always lay between two honest ones, and was never called complete while below every honest whole count.
A handover during the last second did break it: see [sdk-retired-figures](sdk-retired-figures.md).
