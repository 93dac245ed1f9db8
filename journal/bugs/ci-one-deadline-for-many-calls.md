# ci-one-deadline-for-many-calls: a test of the SDK ran out of time without hanging

This is a bug in a test.

## How it showed

`TestNoAnswerRestsOnNodesWhoseRetirementBecameKnownDuringTheCall/Funding` printed `no agreed answer from the authority nodes: context deadline exceeded`. It ran under the race detector with one thread, at a low priority, on cores that had several times too much work.

## Cause

It makes one call for each request of a funding read, each with a new client and new connections. All of them shared the two minutes in which a test's world tells a hang. Under the race detector they take 23 s of processor time, and the runs that passed on those cores took up to 73 s.

## Fix

Each call has the two minutes to itself. The calls and the assertions are the same.

## Cost

None.

## The attempt to break it

A reader who did not write the fix found no fault in it.

By test, each once, in throwaway builds:

- With a pause of 3 s before each call, the old form of `Funding` failed after 123 s with the very words above. The new form passed in 246 s.
- With every authority silent, the new form failed after 120 s. So it still tells a hang.

By reading:

- The pause comes before the call's own stopwatch, so it does not switch the assertions off. A single call that takes 3 s does, for the rest of its subtest. That is older than the fix, and cannot fail a sound build.
- No fake node uses the world's deadline, as the run of 246 s also shows.
- The file's other tests make one or two calls in each world. No test of the SDK makes its world before it waits in `t.Parallel`, which would use up the deadline.
- Among the cluster tests added since 5d364da, `TestADividedAuditNamesTheSameFirstFinding` has the most calls under one deadline, 129 short commands. It is unchanged.
