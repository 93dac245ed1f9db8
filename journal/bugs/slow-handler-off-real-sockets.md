# slow-handler-off-real-sockets: a test of links moved to a fake clock

The review of 0856bba listed it. The test was wrong, so nothing is restored.

A host that holds up an echo for 0.4 s has a link replaced, by design, and that failed `TestSlowHandlerKeepsItsConnectionAndTheQueueIsBounded`. Since e2503f69 it has the same steps on connections in memory.
[A second reader](../runs/14-changed-tests-slow-hosts.md) found it as strict. It no longer meets the kernel's buffers.
