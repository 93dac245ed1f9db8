# moved-node-handover-sticks: replacing a node that had changed its addresses stopped settlement while one other replica was down

## How it showed

The review of 0856bba found it. A replica was moved, another was killed, and the first was replaced. The ledger's log never passed the handover.

## Cause

Peers dialled the outgoing validator at its roster's address. They could not have done better, since a move was forgotten once its seat changed hands.

## Fix

`Network.LocatedIn` is the one place that says where a roster's node is. A network keeps the moves of each seat's last two holders, and nodes save and pass on both, so a peer that restarts or was away finds the old node too. The link follows a move that is learned after the handover.

## Cost

A node of 0856bba checks and drops the predecessor's move each time that it is passed on. A node that is already retired cannot move.

## Tests

`TestANodeThatHasMovedIsFoundByStatusAndCanHandOverItsSeat` and `TestOnlyASeatsHolderMovesIt`.
