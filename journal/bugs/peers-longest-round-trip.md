# peers-longest-round-trip: no link was made over a round trip of more than about 3.3 s

## How it showed

It was seen by reading, with the fix of [peers-distant-links](peers-distant-links.md). In a test at 4 s, two nodes had no link after a minute.

## Cause

Whoever dialled a node had 10 s for three round trips. The third comes after TLS has shown a peer's key, so a peer was held to a stranger's bound for longer than it was a stranger.

## Fix

The 10 s begin anew once TLS has shown the key of a peer. A stranger has no more time than before.

## Tests

- `TestAPeerThatShowsItsKeyInTimeIsAdmitted` runs both ends of the handshake on a fake clock, at up to 4.9 s. It printed `it was not admitted over a round trip of 4s`.
- `TestAConnectionThatIsNotTakenIntoUseIsGivenUp` checks exactly when a stranger and a peer are given up.
- `TestAVeryDistantPeerIsLinked` is the first case, over TCP. It printed `gave up waiting until the links are up`.
- `TestAWipedNodeIsRebuiltOverALinkWithALongRoundTrip` was run once on real processes with its round trip raised to 4 s. The rebuild took 50 s.

## Cost

A peer can keep a connection waiting for up to 20 s, where it had 10 s. The connection is still one of the 512 that may wait, and can be closed to make room. No format changed.

A round trip must still be under 5 s, because showing a key takes two of them and a stranger has 10 s. A distant peer cannot be told from a stranger until then,
so any bound on a stranger's time is a bound on distance too. A node beyond it counts as down, which is [peers-beyond-five-seconds](peers-beyond-five-seconds.md).

## The attempt to break it

By reading, the second 10 s can be had only with a peer's private key, and the connection keeps its place among the 512 until it is admitted. The tests over TCP passed 20 times each, with ten running at once on four cores.

The limit of 5 s was judged against promise 17, which says that a slow link only makes catching up slower. PROMISES.md also promises that a stranger holds a connection for 10 s at most, and no handshake can keep both at every distance.
A key is shown only by the answer to a fresh challenge, or a recording would do. Until that answer comes, a distant peer has sent nothing that a stranger could not send.
`TestAConnectionThatIsNotTakenIntoUseIsGivenUp` shows that it comes after two round trips, and that a stranger is given up at 10 s. Sending the first bytes of TLS without waiting for the greeting could double the limit, but not remove it.
So the limit stays, and a node beyond it is treated as one behind a partition. It is more than three times the round trip over two geostationary hops.
