# version-three-nodes-called-lost: a sound network of an earlier commit was said to have lost history

The attempt to break [old-release-ignores-counterfoil](old-release-ignores-counterfoil.md)'s fix found it. That asked for a new flag in `GetInfo`, which earlier commits of version 3 lack, so every call after the first write got `LOST_HISTORY`.

The client now goes by the node's version, and the flag is gone. The client's fake nodes give only their version, and `TestNodesThatHaveGoneBackToAnEarlierReleaseAreSentNothing` has those of version 2.

It costs no call beyond the one `GetInfo` for each connection that the first fix had. It was not timed.
