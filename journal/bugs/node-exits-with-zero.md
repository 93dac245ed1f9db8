# node-exits-with-zero: a healthy authority once ended with status 0

The review of 0856bba listed it. **The cause was not found.** [Reading](../runs/tests-that-fail-now-and-then.md#a-healthy-node-that-exited-with-status-0) leaves only a signal from outside the test.
A node now logs what has stopped it, and no whole run since has shown it again.
