# gentler-harness: the harness gives tests less chance load than it did

The review of 0856bba listed e90a3ff1 and 38e2f142. Explained, and not undone.

Neither changes what a test sends or asserts. The first starts fewer clusters at once while the host is denied cores. Slow nodes are dealt on purpose, and so that they repeat, by the simulation.
The second gives fake-clock tests one processor under the race detector, for [a fault in Go](race-detector-dies.md). They still run on several without it.
