# frozen-gateway-blocks-its-twin: a gateway that is frozen while it writes blocks the other

Open. Found by reading. The other gateway's writes end with 503 until the first runs again or is killed. Nothing is lost or answered wrongly, and its health now says so.

- **Cause.** SQLite's lock on writing belongs to a process, and has no lease. Its holder writes to shared memory, so it cannot be fenced off while it lives.
- **Not built.** A store on a server, such as PostgreSQL, would cure it. For one gateway to kill the other would also fire on a slow disk, and does not reach across containers.
- **Test.** `TestAFrozenWriterDoesNotBlockItsTwin`, which is expected to fail.
