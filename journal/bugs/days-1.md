# days-1: one member who read archived cycles stopped everybody's acknowledgements

## How it showed

A member called `GetCycle` for archived cycles at all authorities. Another member's 400 new trades got no answer in a minute, and the stall outlasted the calls.

## Cause

To prove an old certificate, an authority asks its peers for shares on the Bulk lane. Each peer read the archived volume on that lane's reader, behind one mutex, so batches waited. A late share for an archived slot did the same on the Urgent lane.

## Fix

A peer's message is first dealt with from what is at hand, so recent slots are answered at once and never queue behind old ones. Only if it needs an archived record is it done again in the background, with a time limit. Each peer has 16 such messages under way, about 1,024 slots a second. The rest are dropped, and the peer asks again.

## Tests

- replica: `TestNeitherALaneNorARestoreWaitsForAnArchivedSlot`. With the read put back on the lane, it prints `it waits for the archived day`.
- replica: `TestAPeersMessageAboutAnArchivedSlotHoldsUpNoLane` and `TestOnePeerCanHaveOnlySoManyArchivedSlotsSigned` check the bounds.
- The first case, `TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` in test/faults, printed `400 new trades got no answer in a minute`. Its slowest acknowledgement now takes 1.2 s.
  Its genesis raises the limits on obligations to what they were when the bug was found. Under the new defaults it ran into `OBLIGATION_LIMIT`.
- A second case had the archive on a local disk, and 100 calls open at each authority. It was run again by hand, and took 0.8 s. It is a double of the first, and is not kept.

## Cost

Under a flood of reads of archived cycles, an answer more often comes without its certificate. A contradictory share for an archived slot is not kept as evidence if it is dropped. No format changed.

## The attempt to break it

A second reader went through every read of an inbox's and an attester's records, and then drove requests and late shares through the handlers with the archive out of reach. Neither held up its lane. A share that came before a restore did hold up the state machine, which is [days-restore-waits](days-restore-waits.md).

Another reader followed the peers' other calls that read records. One for the terms of an archived cycle could wait for ever on shared cores, which a test showed: [days-terms-wait](days-terms-wait.md).
