# peers-growing-round-trip: calls fail on a healthy link whose round trip has grown

**This bug is open. Some calls fail and must be made again, and nothing is lost.**

## How it showed

A second reader of [peers-distant-links](peers-distant-links.md) linked two nodes with no delay, and then raised their round trip to 2.8 s. The first two of twelve calls failed with
`the link to the peer is down`, and so did one that was made about 10 s after the change. On a link that was made at 2.8 s, none of ten failed.

## Cause

The round trip is measured once, in the handshake. A link that goes on answering is never made again, so its calls still fail once the bulk lane has been silent for 2.2 s.
A healthy lane can be silent for a second and a round trip.

## Fix

None has been built. What is left to try is to measure the round trip with each heartbeat, up to the 5 s that a handshake can measure.

## Tests

`TestCallsGoOnWhenTheRoundTripHasGrown` prints `calls fail while the answer to a heartbeat is on its way`.
