# frozen-twin-out-of-sight: a frozen gateway blocks a twin that cannot see its process

- **Severity:** outage
- **Who is affected:** Members that run two gateways on one data directory, in different process namespaces.
- **What happens:** A gateway that is frozen while it writes blocks the other, whose writes end with 503. Nothing is lost.
- **What to do:** Kill or resume the frozen gateway. Give both containers one process namespace.

## Record

It is what is left of [frozen-gateway-blocks-its-twin](frozen-gateway-blocks-its-twin.md), and is open.

- **Cause.** Only its holder's end frees SQLite's lock, and no process can kill one in another namespace. By reading, one that is frozen in a read also lets the write-ahead log grow meanwhile.
- **Fix.** None short of a store on a server.
- **Cost.** The twin's writes end with 503. Nothing is lost.
- **Test.** `TestAFrozenWriterOutOfSightDoesNotBlockItsTwin`, expected to fail.
