# ops-status-ignores-a-node-that-catches-up: `status` exited with 0 while an authority said that it lacked history

## How it showed

By reading, and then by test. W2 says that `korvane status` does not exit with 0 while any node says that it lacks archived history, or that rows wait there. It did if that node was an authority that did not sign yet, since the council can spare two.

On real processes, a replica that had lost its archive folder and could not reach its peers did not sign, and said that it lacked 12 days. So a node can be in that state for long.

## Cause

Both warnings looked only at the nodes that sign.

## Fix

They look at every node of this network that answers. The figures that decide the state still come only from those that sign.

## Tests

Two cases of `TestJudge`, which had no warning before the fix.

## Cost

`status` exits with 7 for as long as such an authority says so.
