# edge-open-amounts-without-a-shard: open amounts cannot be read while three authorities each lack a shard

This bug is open.

## How it showed

On real processes, one worker was killed at each of three authorities, so that one shard kept five holders and the other six. A member's read of its mandate got `NOT_READY` from those three until it gave up, after 15 s.
A funding read and a revocation were answered. Promise 21 says that the service goes on, and V7 that the open amounts can be read. Nothing is lost, and no answer is wrong.

## Cause

The SDK needs five answers to `GetMandates`. An authority counts the open amounts from all of its own shards, and only four authorities had them all.

## Why it is not fixed

No cure was tried. `GetOverruns` had the same fault, and now answers with every new trade in doubt, which errs on the safe side. Open amounts have no such answer.
If an authority gave what it has and called that incomplete, then beside two liars the SDK would take a figure that is too low for a complete one.
Nor can it fetch the missing shard as netting does, on the hash of three peers, because what each has saved so far differs while trades flow.

Until it is fixed, the read is answered again as soon as one of the three has a holder that has caught up.

## Test

In test/office, `TestOpenAmountsAreReadWhileThreeAuthoritiesEachLackAWorker` is expected to fail. It fails in the same way without the fix of [edge-outlook-from-a-new-holder](edge-outlook-from-a-new-holder.md).
