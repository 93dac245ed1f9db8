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

## The attempt to break it

Nothing was found. By reading, a liar gains nothing, since it could raise both warnings before by saying that it signs. Each names only the node that says so, and neither changes the state.
A node that restarts gives 7 only while it says that it lacks history or that rows wait, as W2 asks. The tests that want 0 poll for it, and the independent check takes 7 as well.
The four tests of `status` and the two of the console on real clusters in test/watch passed, once each.
