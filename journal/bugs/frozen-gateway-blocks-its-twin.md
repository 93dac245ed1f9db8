# frozen-gateway-blocks-its-twin: a gateway that is frozen while it writes blocks the other

Found by reading. The other gateway's writes ended with 503 until the first ran again or was killed.

- **Cause.** SQLite's lock on writing belongs to a process, and has no lease. Its holder writes to shared memory, so it cannot be fenced off while it lives.
- **Fix.** A writer shows itself by a lock whose holder the kernel names. One that waits kills a holder that a signal, a debugger or its control group has kept frozen for 5 s. A slow disk freezes nobody, so it does not fire on that.
- **Cost.** Two system calls for each commit. The frozen gateway must be started again. It [does not reach into another process namespace](frozen-twin-out-of-sight.md).
- **Test.** `TestAFrozenWriterDoesNotBlockItsTwin`, with a signal. A frozen control group has not been tried.
