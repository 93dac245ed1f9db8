# sync-thinnest-line: a node might never catch up over a line of 0.2 Mbit/s or less

**The bug and its cure were both shown in a model, and not on whole nodes.**

## How it showed

A second reader of [peers-seeming-thin-line](peers-seeming-thin-line.md) gave the model of a line a send buffer for each peer, and the transport's rule that a call fails after 20 s with no chunk. The models of [known-5](known-5.md) have neither.
From 0.3 Mbit/s up, every fetch of history ended within 1.5 times what the line needs. At 0.2 Mbit/s, seven of twelve had not ended after eight times that, and at 0.1 Mbit/s none had. Promise 17 says that a slow link only makes catching up slower.

What a cycle waits for has shorter timeouts, and proved to fail sooner. At 0.3 Mbit/s, none of six fetches of batches ended.

## Cause

Until the line is known to be thin, all six peers are asked. A call that is given up leaves 128 KiB or more in its peer's send buffer, and six such buffers take over 20 s to cross the line.
The next call to each peer waits behind that, is given up before its first chunk, and has filled the buffer again. No reply brings the three chunks that would show the line to be thin.

Four things made it worse:

- A fetch gave up its silent calls before the transport did, after 2 s for a batch and 6.7 s for a chunk.
- A thin line was forgotten after five minutes, in which it may not carry the three replies that show it.
- A gap of 4 s between chunks was taken for room for a further download.
- The bulk lane counted as silent until a whole TLS record had come, and its connection was replaced meanwhile.

## Fix

Those four are mended. While more peers are being asked than can be Byzantine, only the transport gives up a silent call. A thin line is remembered for as long as it needs for ten long replies, and a gap is room only
if it is as long as the line needs for 2 MiB. Any byte ends the silence of the bulk lane.

A fifth was found later. A node that had just started took the wait for its first chunk for room, and began a further fetch every half second or so, each of which asked all six peers.
Silence now makes room only once a long reply has come.

## The cause itself

After the first four, this is how many fetches of eight replies had not ended, in the model, after eight times what the line needs:

| Mbit/s | history | batches | chunks that a cycle waits for |
| --- | --- | --- | --- |
| 0.52, 0.30 and 0.26 | none of 36 | none of 36 | none of 36 |
| 0.20 | 2 of 12 | none of 12 | none of 12 |
| 0.15 | 12 of 12 | none of 12 | 12 of 12 |

From 0.26 Mbit/s up, each took under twice what the line needs. The log's own fetch of blocks is not in that model.

That table is from before the fifth fix. With it, all of twelve fetches of four replies of history ended at each of 0.20, 0.10 and 0.087 Mbit/s, and none at 0.073 or below, where six first chunks need over 20 s.
Before it, none ended at 0.15. It does nothing for what a cycle waits for, nor for a line that becomes thin after it has carried a long reply.

The transport now tells each download of the bytes that its peer sends. Once more peers than can be Byzantine have each sent some, and no chunk for 10 s, an honest one has shown the line to be that thin.
A call is then kept for as long as 4 KiB come in each 20 s, so nothing is given up to stand in the way of the next. Liars alone gain nothing, which is why an earlier form of this cure failed.
In the model, history now comes at 0.022 Mbit/s, and batches and chunks at 0.044. A line must still carry more than the heartbeats and the log's own growth, or no node could catch up over it.

## Tests

- `TestBatchesComeThoughEveryReplyIsLongSilent` printed `the batches had not come`, and `TestChunksComeThoughEveryReplyIsLongSilent` printed `the chunks had not come`.
- `TestAThinLineIsRememberedThoughFewRepliesFitInFiveMinutes` printed `after 3 replies, no timeout is under 0s`.
- `TestAGapBetweenChunksIsNoRoomOnAThinLine` printed `there is room after 4s with no chunk`.
- `TestPartOfARecordEndsTheSilenceOfTheBulkLane` printed `the lane is still silent`.
- `TestHistoryComesThoughSendBuffersHoldCancelledReplies` passes at 0.5 Mbit/s, as it did before.
- `TestHistoryComesThoughTheLineBearsOnlyOneFetch` printed `history had not come`.
- `TestHistoryComesThoughSendBuffersTakeAlmostAsLongAsACallWaits` is at 0.087 Mbit/s, where the open part showed before the fifth fix.
- `TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` printed `history had not come` at 0.044 Mbit/s, and was marked as failing.
- `TestWhatACycleWaitsForComesThoughSendBuffersTakeLongerThanACallWaits`, `TestLiarsAloneCannotKeepTheirCallsOpenByTrickling` and `TestACallIsToldOfEveryByteAndWaitsWhileItsWatcherSaysSo` came with the last cure.

## Cost

While an honest peer is among those being asked, a silent call stays open for the transport's 20 s. Other peers are asked as soon as before.
On a thin line, a silent peer keeps a further long download waiting for as long as the line needs for 2 MiB, where that was 4 s.
Until its first long reply, a node makes one long fetch at a time, unless chunks are coming at 2 Mbit/s. No format changed.

## Cures that failed

- Counting a call that was given up for its silence as a sign of a thin line ended most fetches at 0.2 Mbit/s, but no fetch of history at 0.1.
- Asking nobody after such a call, until the line has had the time to carry 2 MiB, also ended them at 0.1 Mbit/s if the buffers were small. With larger buffers, or at 0.05 Mbit/s, it did not.
  It would also let two liars and one stalled honest peer stop all fetches on a fast line for 80 s, which is the worse bug.
- Letting a chunk wait behind 2 MiB of its peer's other replies, while 16 KiB of them came in each 20 s, ended every fetch at 0.044 Mbit/s, and none at 0.033. But the transport cannot tell those bytes from padding.
  A liar could keep a call open for 43 minutes with no chunk, where docs/PROMISES.md allows 20 s. It broke that promise and still left a floor, so it was undone.
- Asking no more than three peers at once changed nothing by itself, and with the fifth fix it ended all twelve fetches at 0.044 Mbit/s. It was left out, since it too leaves a floor, and two liars
  and one slow honest peer could then keep a node from asking the quick ones.
- Resting each peer whose call had stalled, for a random time that doubles with each stall, was tried in the model, with four fetches of each kind at each rate. A liar gains nothing by it, since it rests only itself.
  With rests of up to two hours, all fetches of history and of chunks ended at 0.044 Mbit/s, where none did without it, but no fetch of batches did. With rests of up to 80 s, nothing ended there.
  So it leaves a floor too, and a node whose line had recovered could ask nobody for hours. It was left out.

By arithmetic, no rule about whom to ask can remove the floor. One part of 32 KiB in 20 s needs 0.013 Mbit/s, and three times that while two liars must be asked beside an honest peer.
Each link's heartbeats and echoes, ten of each a second, need about as much again with their packets' headers, and the model has none of those. A cure needs both to shrink with the line, which is a new protocol between nodes.

## The attempt to break it

By test:

- The last of those cures kept a call open for 25,800 ticks, as its own test showed.
- A slow reply was remembered for longer than a quick one that came after it. Five minutes after a line had proved fast, it seemed thin again, with `no timeout is under 6m24s`.
  No reading now outlasts a later one, and `TestALineThatHasBecomeFastDoesNotSeemThinAgain` keeps that.
- A corrupt ledger could hold an inbox by silence alone, once its calls were no longer given up. Liars that drip could do so already. Both are [peers-inbox-held](peers-inbox-held.md).
- The test of the open part was marked as always failing, but the random order of asking let it pass in 1 run of 100 before the fix, and in 6 of at most 150 after it. Each of those would have failed CI. It is now marked as failing sometimes.
- The two new tests in the model passed 300 runs each.

By reading, a peer that is dead or cut off loses its calls as soon as before, since the transport ends them. Each watcher of a silent call ends with its call, and the socket is given its listener before anything reads it again after the handshake.

The fifth fix gives a liar no new power, by reading: one chunk in every 4 s already kept silence from making room.
With it, its test and six other tests of lines passed 130 runs each. The three rebuilds over slow links passed on real processes, and the thinnest took 207 s, as it did before.

A second reader ran a new node's sixteen fetches of 1 MiB of history on a fast line in a model, with and without the fifth fix. These are the medians and the longest of fifteen runs, in seconds:

| peers | without | with |
| --- | --- | --- |
| honest, with a round trip of 30 ms | 0.5, 0.5 | 0.5, 0.5 |
| honest, 600 ms | 3.2, 3.2 | 3.3, 3.3 |
| honest, 2 s | 8.8, 8.8 | 10.3, 10.3 |
| honest, 4.5 s | 19.8, 19.8 | 27.4, 27.4 |
| two are silent | 2.8, 3.0 | 2.9, 3.2 |
| two send a chunk every 0.9 s | 4.6, 5.8 | 4.6, 5.7 |
| two pad | 64, 100 | 38, 102 |

A checkpoint's chunks fared alike. With replies of one part, which never end the wait for a long reply, a distant node took up to a quarter longer, and the worst of fifteen checkpoints beside two silent peers took 23 s in place of 7 s.
A real checkpoint has only one chunk so short. A distant link thus costs up to two more round trips, and no promise gives a time for that. The fix stays.
The last row showed an older bug, which is [peers-second-padder](peers-second-padder.md).
