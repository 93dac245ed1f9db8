# check-host-clock-corrected: the independent check blamed the ledgers for the host's clock

## How it showed

`TestShortRun` failed once with B4 broken, 238 times, at "a movement's time is after its cause and before its statement". The times were up to about 0.2 s before their causes.

## Cause

In that record the clocks of all fifteen nodes lose the same 4 to 5 ms a second against the checker's, and each is right again when its node restarts. In two other records, one of them made under a higher load, they lose nothing.
So the host's wall clock must have run fast against its running time, as it does while it is being corrected. That was not measured directly, for it had ended by the time anybody looked.

A node follows such a correction by at most 0.5 ms a second, on purpose, and B4 speaks of the replicas' clocks. The judge took those to be within 50 ms of its own.

## Fix

The recorder measures how far the host's wall clock moves against its running time, and notes that at the end. The judge adds it to the 50 ms, and names it in the report. On a host whose clock is left alone it is zero, so the rule is as strict as it was.

The rules about cut-offs have no such allowance. They held in that run, where the nodes were late. A host whose clock is set back during a run could still make a cycle seem to close early.

## Tests

`TestOnlyACorrectionOfTheHostsClockExcusesAReplicasTime` (test/independent) printed `the judge blames a true reading` without the allowance.
The record of the failed run keeps every promise once it is given a note of the 460 ms that its longest-running nodes had lost.

## Cost

None.

## The attempt to break it

[Another reader](../runs/changed-tests-correctness.md) found that neither a node nor load can widen the allowance.
