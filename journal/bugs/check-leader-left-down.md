# check-leader-left-down: the check failed a good record in which a former leader stayed down

## How it showed

It was found by reading. In `faults.csv`, `start` and `resume` read `titlenet/leader` as the node last hit under that name. So after two kills and two starts, the first node is still down. The check expected final balances from all four replicas, and called the promise of certificates broken.

## Cause

It counted hits and revivals of the leader against each other, as if each revival found another node.

## Fix

Only the last hit on the leader can be undone under that name.

## Tests

Two cases in `TestGoodRecordsPass`. Both failed before the fix. The schedules of `korvane generate` never overlap two hits on a group's leader, so no earlier verdict changes.

## Cost

None.

## The attempt to break it

See the [second reading](../runs/changed-tests-correctness.md#the-checks-former-leaders-and-releases). Nothing was found.
