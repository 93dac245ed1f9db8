# peers-reply-windows: one authority took a gigabyte with replies that could not be read

## How it showed

A second reader joined peers-1 to log-5. A node dials each worker that a peer names, and tests the link with a call. The peer stopped reading, waited until a batch had filled the socket, and then sent 8 MB of reply on each link.
With 64 shards the victim held 1,052 MB more, where a peer may take 600.

## Cause

While net/http cannot write, it hands on nothing of a reply, and keeps all that the window allows. The windows of the connections that a node's workers dial had a total, and those of the connections to them had none.

## Fix

The connections to a node's workers share 64 MiB of window in the same way.

## Tests

`TestRepliesThatAreStuckShareTheirNodesWindows` printed `one peer made the node hold 1052 MB more`. It now holds 117 MB.

## Cost

A process that links to many workers of one authority has a smaller window for each one's replies: 1.6 MB with 20, of which one reply gets half. No format changed.

## The attempt to break it

A second reader, by reading only, looked for a window that is never given back, and for a connection that takes none. Each is released when its connection ends, also if that was never used, and only
the node's own processes and a peer's first process are exempt. Nothing was found.
