# sync-4: motions that released 1.44 million reservations at one cut made an instruction that no ledger takes

This is also core-4.

## How it showed

Two motions released all the reservations of 360 members. The instruction had 1,474,564 steps, whose manifests took 51.6 MB. A ledger refuses more than 50.3 MB, and takes instructions only in turn.

## Cause

Nothing bounded the certificates that the motions of one cut put in one instruction.

## Fix

The verdicts are still decided at the cut, so none of those reservations can be drawn afterwards. Their certificates wait in a queue, of which every instruction takes 4,096 until none is left, and each receipt calls for the next (`council/release.go`).
So each reservation's record can name at once the instruction that will carry its certificate.

## Tests

council: `TestTheReleasesOfOneCutAreSpreadOverInstructions` has 8,400 real reservations, and checks every record against its instruction. Without the limit it printed `instruction 2/10 has 8403 steps`.
The first case, with 1.47 million, was run again once and passed. It takes too long to keep.

## Cost

Each further 4,096 releases take one round trip to the ledger, and a cycle that is cut meanwhile does not count on them. The council's snapshot has the queue.

## The attempt to break it

A second reader checked, by reading, that every instruction takes its full part of the queue, so that each record names the right one, also across a job, a snapshot and a second motion. With the limit set to one,
299 fresh seeds of the simulator with releases by motion passed, and so did the audit's tests, but for one that then needs more round trips than a story allows.

A second reader ran the first case again, and saw the new test fail without the limit. By reading, the reader looked for an instruction that passes over the queue, a second motion while some releases wait,
and a queue that no receipt would move. Each record names the right instruction in all three.
