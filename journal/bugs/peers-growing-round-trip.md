# peers-growing-round-trip: calls failed on a healthy link whose round trip had grown

## How it showed

A second reader of [peers-distant-links](peers-distant-links.md) linked two nodes with no delay, and then raised their round trip to 2.8 s. The first two of twelve calls failed with
`the link to the peer is down`, and so did one that was made about 10 s after the change. On a link that was made at 2.8 s, none of ten failed.

## Cause

The round trip was measured once, in the handshake. A link that goes on answering is never made again, so its calls still failed once the bulk lane had been silent for 2.2 s.
A healthy lane can be silent for a second and a round trip.

## Fix

The urgent lane sends a heartbeat in every tick, so its echoes keep coming whatever the round trip is. While they do, the bulk lane is allowed the longest round trip over which a link can be made, which is 5 s.
Measuring the bulk lane's own heartbeats would not do. A busy lane sends none, so the first one after a change would still be late.

## Tests

- `TestCallsGoOnWhenTheRoundTripHasGrown` passes the ticks by hand, with a round trip that grows and one that jumps. It printed `calls fail over a round trip that has grown to 28 ticks`.
- `TestCallsFailOnceThePeerNoLongerHearsUs` checks exactly when calls fail on a link that is cut.
- The first case was run again over TCP, in a test that was not kept. After a jump to 2.8 s, six of twelve calls failed without the fix, and the first two with it.
  After a jump to 4.5 s all twelve failed without it, and with it the five that were made before the first echo could return.

## Cost

If the bulk lane alone dies, and no new connection can be made, its calls fail after 7.2 s, where it took 2.2 s. If one can be made, it takes over as soon as before. A dead peer and a cut link are noticed as soon as before. No format changed.

A round trip that grows by more than 1.2 s at one stroke leaves the link silent for that long. Until the first echo returns, that cannot be told from a cut, so calls fail as they do in one, and are made again.
That alone breaks no promise, since a cut is among the faults that a node outlasts.

## The attempt to break it

By test, jumps that came again and again kept any long reply from arriving over a thin link, which is [peers-reply-lost-to-silence](peers-reply-lost-to-silence.md). Since its fix, a jump fails only the calls that have had no chunk yet.
By reading, a resting node still sends an urgent heartbeat each second, so its echoes come within the 1.2 s whatever the round trip is. A Byzantine peer that echoes and withholds its replies gains nothing, since it could already keep a call open for 20 s.
