# peers-distant-links: no link was made over a round trip of more than 2.5 s

## How it showed

A reviewer of [load-2](load-2.md) saw it by reading. In a test at 2.8 s, two nodes had no link after a minute.

## Cause

The dialer gave 5 s to connecting and the greeting together, and 5 s to TLS and the hello together. Each of those four takes a round trip.
Besides, calls failed once the bulk lane had been silent for 2.2 s. A healthy one can be silent for a second and a round trip.

## Fix

Each of the dialer's four steps has its own 5 s. The last one measures the round trip, and the bulk lane may be silent for that much longer before its calls fail.

## Tests

`TestADistantPeerIsLinkedAndAnswersCalls` printed `gave up waiting until the links are up`, and with the first part of the fix alone `calls fail while the answer to a heartbeat is on its way`.
`TestAWipedNodeIsRebuiltOverALinkWithALongRoundTrip` was also run once with its round trip raised to 3 s, and passed.

## Cost

A peer that stalls at each step keeps one of our attempts open for twice as long. After a slow handshake, calls over a bulk lane that alone has died fail later by as much, which is 5 s at most.
A dead peer is noticed as soon as before, since that rests on the urgent lane. No format changed.

A limit remained at about 3.3 s, which is [peers-longest-round-trip](peers-longest-round-trip.md).

## The attempt to break it

In a test that was not kept, ten calls in 35 s over a round trip of 2.8 s were all answered. When the round trip grew to that after the link was made, three of twelve failed,
which is [peers-growing-round-trip](peers-growing-round-trip.md). By reading, a peer that stalls its handshake adds at most 5 s, and only to calls to itself.
The tests' relay does not delay connecting, so the separate 5 s for that step were checked by reading alone.
