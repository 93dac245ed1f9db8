# sides-dropped-at-once: one block can have to drop millions of expired sides

**This bug is open. A shard answers nothing meanwhile, so a cycle can be late. Nothing is lost.**

## How it showed

By reading. [Cuts and batches](../65-flat-sides.md#what-it-costs) do only a little about expired sides, but `sweepSides` and `turnBack` have no bound.
The pause has not been timed with millions of sides.

## Cause

A retention cut-off looks at every side, and drops all that it has passed, since their pages may now be archived. A repair of the schedule drops all
that have expired, or the earlier clock would revive them. Each batch drops 64, and one for each of its rows, so many are left only after a flood and few batches.

## Fix

None yet. A bound alone would be wrong: a restart would need archived pages, and a repair would revive sides whose senders were told `SIDE_EXPIRED`.

## Tests

`TestNoBlockDropsAWholeFloodOfSides` is expected to fail, for both causes. It counts sides, and times nothing.
