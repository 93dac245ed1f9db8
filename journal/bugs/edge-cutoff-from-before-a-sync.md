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
