# disk-full-merge-called-damage: a node whose disk filled during a merge exited with 75

## How it showed

`TestWhatWasAcknowledgedOutlivesFullDisks` failed on 06a95ff: `reserve/3 asked to be restarted, and did not say plainly that its disk was full`. The node had logged
`damage that a restart will repair: write ….run.tmp: no space left on device`. Promise 18 says that a node which cannot write exits with 1. The node did stop, and no answer was wrong.

## Cause

Every fatal error of an archive was marked as damage, also the failure of an index's merge to write in the background. Usually another write meets a full disk first.

## Fix

An error that says that the disk is full, failing or read-only is no longer marked, unless the index has also been found damaged.

## Test

replica: `TestAMergeThatCannotWriteIsNotCalledDamage` failed for all four kinds of error before the fix. It tests the marking alone. The fault test is unchanged, and meets this case only by chance.

## Cost

None. No format changed.

## The attempt to break it

None is recorded here. This was the last fix, and came after the last recorded run of the independent check.
