# peers-reply-lost-to-silence: no long reply arrived over a thin link that fell silent now and then

## How it showed

A second reader of [peers-growing-round-trip](peers-growing-round-trip.md) asked what follows if the round trip jumps again and again. Two nodes were linked at 2 Mbit/s through a relay that held all bytes for 2 s in every 6 s, and lost none.
A call for 2 MiB failed eight times in 47 s, and never ended well. A node behind such a link could not fetch its history, though promise 17 says that a slow link only makes that slower.

## Cause

Every open call failed once nothing had come from the peer for 1.2 s, and a failed call begins again from nothing. So a reply had to fit between two silences.
Nor did the bytes of a reply count as a sign of the peer's life, though on a thin link its heartbeats may wait behind them.

## Fix

Another node's reply that has begun to come outlasts a silence, for as long as its connection does. Bytes that arrive on the bulk lane show that the peer is there.

## Tests

- `TestOnlyAReplyThatIsUnderWayOutlastsASilence` printed `a reply under way ended after 12 ticks`.
- `TestCallsGoOnWhileOnlyBulkArrives` printed `calls fail after 12 ticks, though bytes of a reply came in each`.
- The first case was run again over TCP, in a test that was not kept. The first call gave the whole reply after 13 s.

## Cost

If a peer is cut off or paused in the middle of a reply, that call fails after 10 s, where it took 1.2 s. Its caller asks another peer as soon as before, since package pace judges that.
A call that has had no chunk, one to a peer whose connections have closed, and one between a node's own processes fail as soon as before. No format changed.

A silence in which the connection is lost or replaced still ends its calls. That is a partition, and they are made again after it.

## The attempt to break it

By test, over TCP with six peers behind one thin line. Bytes on the bulk lane counted only once a whole TLS record of 16 KiB had come, so a busy lane still seemed silent.
At 0.2 Mbit/s, 135 calls failed with `the link to the peer is down` in 170 s, and none ended well. That silence is mended under [sync-thinnest-line](sync-thinnest-line.md), and `TestPartOfARecordEndsTheSilenceOfTheBulkLane` keeps it.
By reading, a liar that sends one chunk and falls silent gains nothing, since it could already keep a call open for 20 s. The two tests of the fix pass their ticks by hand, so no timing decides them.
