# ops-stale-peers: a newcomer was out of reach behind its predecessor's address under `[peers]`

## How it showed

A second reader of [ops-1](ops-1.md) suspected it, and a test showed it. A replica was handed over while another was down. Once the old node had exited, all settlement stopped until the operators
of its peers corrected `[peers]`.

## Cause

An address under `[peers]` was the only one at which a seat's present holder was dialled.

## Fix

If a seat has changed hands, and its address under `[peers]` refuses the connection or has no host, the node also dials the roster's address. The key is pinned at both.

The two are not simply tried in turn. An address under `[peers]` may lead through a tunnel or a proxy on purpose, and the node must not go round one that is listening. The relays of the fault tests are such
proxies, so their partitions would also have stopped holding for a replaced seat.

## Tests

test/faults: `TestANewcomerIsFoundThoughPeersHasItsPredecessorsAddress`, which also restarts a peer. Before the fix it printed `gave up waiting for both ledgers to apply cycle 4`.

## Cost

A stale address that is silent, or at which a proxy still listens, must still be corrected, as the runbook says. So must any stale address before the next handover, since notices are read only there. No format changed.

## The attempt to break it

A second reader found that a host name which had been taken out of the DNS, as a retired machine's may be, did not count as having no host. `TestAPeerIsFoundAtItsFallbackIfItsAddressNamesNoHost`
gave up after a minute, and passes now that it counts. By reading, every place that links to a seat's present holder gives the same second address, and the key is pinned there.

A third reader attacked that change. Its test passes with both Go's resolver and the C library's. By reading, a name server that fails or is silent does not count as saying that there is no such host,
so an outage of the DNS does not send a node round a proxy. Each attempt begins at the first address again, and the key is pinned at both. Nothing was found.
