# log-5: one authority took gigabytes by naming workers

## How it showed

A Byzantine authority named a holder and a successor for each of 20 shards, and sent messages of 4 MiB as two processes of each. The victim held 2,543 MB more, where a peer may take 600.

## Cause

Messages being read, HTTP/2 windows and open calls were bounded for each connection, and a node says for itself how many workers it has.

## Fix

The transport keeps a *room* for each node. It has 8 messages of over 16 KiB being read or handled on each lane, 256 open calls, and 64 MiB of windows for its workers. Short messages never wait, so votes do not.
The stream of bulk messages is no longer read by Connect, and any response to it closes the connection. The handshakes of links that we dial are charged to the peer's processor time.

## Tests

- `TestAPeerThatNamesManyWorkersStaysWithinItsMemory`, the first case, printed "one peer made the node hold 2565 MB more". It now holds about 200 MB.
- `TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes` printed "10 long urgent messages are held at once", and `TestANodesWorkersShareItsOpenCalls` saw no call refused.

## Cost

A worker's link has a smaller window when its authority has many: 1.6 MB with 20, of which messages get half. If eight of an authority's connections die in the middle of long messages, its other long ones
on that lane wait until those are given up, which takes 10 to 20 s. No format changed.

## Cures that failed

Turns for long messages alone left 768 MB. Connect takes a pooled buffer before it waits for the next message, so each waiting connection kept 8 MB.
Calls that wait can still keep such buffers, but a peer can no longer make large ones.

## The attempt to break it

A second reader looked for memory that is still counted by connection, and showed by test that the windows of the connections that a node dials were. That is [peers-reply-windows](peers-reply-windows.md).
By reading, a long message gives its turn back however its connection ends, and no lane's turns wait for the other's.
