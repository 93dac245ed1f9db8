# frozen-twin-out-of-sight: a frozen gateway blocks a twin that cannot see its process

It is what is left of [frozen-gateway-blocks-its-twin](frozen-gateway-blocks-its-twin.md). A gateway that is frozen while it writes blocks another on the same folder, if that is in another process namespace.

- **Cause.** Only its holder's end frees SQLite's lock, and no process can kill one in another namespace. By reading, one that is frozen in a read also lets the write-ahead log grow meanwhile.
- **Fix.** With [the journal](../136-the-gateways-journal.md), twins need not share a folder, and one that is frozen on its own copy blocks nobody: see `TestGatewaysOnTwoHostsActAsOne`. A shared folder still works as 68e3ceba promised, and keeps this limit.
- **Cost.** The twin's writes end with 503. Nothing is lost.
- **Test.** `TestAFrozenWriterOutOfSightDoesNotBlockItsTwin`, on a shared folder, is expected to fail.
