# edge-cutoff-from-before-a-sync: an authority could give a committed cycle the cut-off of an older schedule

## How it showed

By reading, and then by a test. No run on real processes is known to have shown it.

A call of `GetCycle` waits while the council restores its peers' checkpoint. If the cycle's length had been changed, or the schedule repaired, in the blocks that the checkpoint skips,
the answer could call a cycle committed and give it a cut-off that it never had. PROTOCOL.md says that such an answer stays true for good. The SDK would have believed it only if two Byzantine authorities had said the same.

## Cause

The call took the cut-off from the node's configuration version before it read the council.

## Fix

It takes the cut-off afterwards. The node knows a state machine's version before anybody can read that state machine.

The other reads that take a version before they wait use it only to check or to number names. A number never changes, and a client asks for amendments before it believes that a name is unknown.

## Test

In internal/server/authority, `TestACycleThatCommitsDuringAReadHasItsOwnCutoff` moves the council past an amendment while the read waits. Without the fix the cut-off was ten minutes early.

## Cost

None. No format and no signed bytes changed.

## The attempt to break it

**By test.** Its test fails with the fix undone, and has no goroutine or clock.

The fix had left the check of the cycle's number on the older schedule. If cycles became longer during the read, a number in the trillions passed that check and was given a cut-off that had overflowed.
The number is now checked by the schedule that gives the cut-off, so a call with a bad number waits for the council like any other. `TestACycleIsRefusedByTheScheduleThatWouldGiveItsCutoff` got a negative cut-off before that.

**By reading.** The later schedule cannot be wrong for the state that was read, since no amendment or repair changes the cut-off of a cycle that is closed.
A council's configuration version changes only in a block or a restore, and both tell the node before they let a reader in. The end of a job does not change it. The operator's timelines already read the schedule last.

**A second reviewer, on that second cure.** By test, `TestACycleIsRefusedByTheScheduleThatWouldGiveItsCutoff` fails if the number alone is checked by the older schedule, and both tests fail if the schedule is read first.
By reading, a bad number now reaches the council, where it costs one lookup of a record that is never archived, as any future cycle's number does. It is refused before any certificate is proved. Nothing more was found.
