# status-misses-moved-node: status called nodes that had moved silent, and a settling network stalled

## How it showed

The review of 0856bba found it. Two replicas of TitleNet were moved, and `status` with the old genesis file said `STALLED`.

## Cause

A client learned moves only when it lacked a quorum or heard of a later epoch. `status` and `may-destroy` ask each node by itself, and a move changes no epoch.

## Fix

Each look asks every node for its moves too, and is made again if any was news. That is done only once, since a liar could move without end.

## Cost

One more small call to each node in a look.

## Tests

`TestANodeThatHasMovedIsFoundByStatusAndCanHandOverItsSeat`.
