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
