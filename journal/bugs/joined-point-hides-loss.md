# joined-point-hides-loss: a lost point passes once it is joined with a later one

The attempt to break [reads-wait-for-lost-history](reads-wait-for-lost-history.md)'s fix found it. It is open.

## How it showed

A back office keeps a running point. After a council's recovery with a gap it writes first, and joins the answer's point with its own. Reads at that point get `NOT_READY` until the new batches pass the lost ones, and none is told of the loss.

## Cause

The new council uses the numbers of lost batches again, so only a point's `log` tells whose they are. A join takes the later `log`.

## Options

None has been built.

| option | drawback |
| --- | --- |
| The gateway refuses a write with a lost point | A write need not name a point. |
| Batches' numbers leap, as heights do | The wait ends, but a join still hides the loss. |
| A mark for each recovery's batches | A join would keep both, but 0856bba's SDK refuses a mark that it does not know. |

## Tests

`TestALostPointStaysLostWhenItIsJoinedWithALaterOne` is expected to fail.
