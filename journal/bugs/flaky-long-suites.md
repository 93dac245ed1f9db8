# flaky-long-suites: cluster tests time out on a starved host

The review of 0856bba listed it.

These tests use cycles of 250 ms to 4 s. A host that cannot settle an empty cycle in that time falls behind for good, which is [backlog-never-clears](backlog-never-clears.md). [unrest-feeds-itself](unrest-feeds-itself.md) made that worse, and is fixed.
No limit or cycle length was changed. The harness still starts fewer clusters while the host is denied cores, and fake-clock tests have one processor under the race detector, for [a fault in Go](race-detector-dies.md).
