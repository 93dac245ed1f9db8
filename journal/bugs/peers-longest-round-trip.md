# peers-longest-round-trip: no link is made over a round trip of more than about 3.3 s

**This bug is open. A node so far from its peers counts as down, and nothing is lost.**

## How it showed

It was seen by reading, with the fix of [peers-distant-links](peers-distant-links.md).

## Cause

Whoever dials a node has 10 s for the three round trips in which it proves who it is.

## Fix

None has been built. The same 10 s bound how long a stranger can hold a connection, so they cannot simply be raised.
What is left to try is a longer time once TLS has shown the key of a peer.

## Tests

`TestAPeerIsLinkedHoweverDistant` tries 4 s, and prints `gave up waiting until the links are up`.
