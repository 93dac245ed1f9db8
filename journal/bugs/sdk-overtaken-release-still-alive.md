# sdk-overtaken-release-still-alive: a release that was called "not changed" could take effect, or had

## How it showed

By reading, and then in a test. `korvane release-hold` reads version 0 and names it as `--replaces`. Another desk then holds the trade, or had done so and the status lagged.
The command goes on, signs a release of version 1, and exits with 5 for want of an answer. Repeated as it says, it printed `not changed … you have it on hold (version 1)` and exited with 3.

The first run's release still named the present version. Any authority that had kept it could have it saved later, so a trade could settle that the member had been told was on hold.
If it was saved already, two liars and one authority that lagged could give the same false answer. That breaks promise 16. `hold`, `urgent` and the SDK's `ModifyUpTo` did the like.

## Cause

The fix of [edge-repeated-release](edge-repeated-release.md) called a trade overtaken on the word of a status alone. It took a later version to mean that the first run's row was dead, but a first run may sign a later version than it has named.

## Fix

`ModifyUpTo` sends overtaken conditions again as they are, and calls the trade overtaken only once that is acknowledged. The acknowledgement proves that the status was current, and the new version ends every row that was signed before.
It already did this if the later version had what was asked for.

## Tests

client: `TestARepeatedReleaseIsCalledOvertakenOnlyIfItsFirstTryIsDead` has both cases. Each failed before the fix, and passed 20 runs under the race detector after it.
`TestScripts/holds` now expects version 4 in place of 3 from the overtaken release. The trade must still be on hold, and the exit code 3.

## Cost

An overtaken trade gets one more version, which counts towards the member's modifications in that cycle. If that allowance is spent, the answer is the provisional `MODIFICATION_LIMIT`. No format and no signed bytes changed.

## The attempt to break it

For its author's, see [two desks at once](../runs/sixth-hunt.md#two-desks-at-once). A second reader found no broken promise.

**By tests with fake nodes, which were not kept.**

- A third desk's write between the status and the row stands. The row is refused as stale, and the next look finds the new conditions.
- Two liars who agree on other conditions do not get them saved.
- `MODIFICATION_LIMIT` and `FORGOTTEN` are reported as they are, and the trade is not called overtaken.
- If every row is stale, the call ends with its context, and says that something may have been saved.

Both cases of the kept test fail without the fix, and pass 50 runs under the race detector with it. `TestTheGuide`, `TestScripts/holds` and `TestScripts/unprinted` pass.

**By reading.** The command exits with 3 at the limit, and with 6 on a forgotten date. Nothing is sent about a trade whose status shows it ended. To save the same conditions again does not move the cycle from which a hold counts.

**Seen, and left.** The new version also ends another desk's unanswered change that named the same one. That desk's repetition is then called overtaken, although the conditions are as it read them.
It is told truly how the trade stands, exits with 3, and must give its order anew. A repetition whose first run was saved has always done the same.
