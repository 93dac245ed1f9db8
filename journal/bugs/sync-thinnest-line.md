# sync-thinnest-line: a node may never catch up over a line of 0.2 Mbit/s or less

**This bug is open. Such a node stays behind, and nothing is lost. It has been seen only in a model.**

## How it showed

A second reader of [peers-seeming-thin-line](peers-seeming-thin-line.md) gave the model of a line a send buffer for each peer, and the transport's rule that a call fails after 20 s with no chunk. The models of [known-5](known-5.md) have neither.
From 0.3 Mbit/s up, every fetch ended within 1.5 times what the line needs. At 0.2 Mbit/s, seven of twelve had not ended after eight times that, and at 0.1 Mbit/s none had. Promise 17 says that a slow link only makes catching up slower.

## Cause

Until the line is known to be thin, all six peers are asked. A call that is given up leaves 128 KiB or more in its peer's send buffer, and six such buffers take over 20 s to cross the line.
The next call to each peer waits behind that, is given up before its first chunk, and has filled the buffer again. No reply brings the three chunks that would show the line to be thin.

## Fix

None has been kept. What is left to try is to have the transport report the bytes of cancelled replies, as [peers-liar-behind-cancelled-reply](peers-liar-behind-cancelled-reply.md) also needs.
Some floor will remain for as long as a call waits only 20 s for a chunk, which is a bound on what a peer can cost. One chunk takes that long at 0.013 Mbit/s.

## Tests

- `TestHistoryComesThoughSendBuffersTakeLongerThanACallWaits` is expected to fail, and prints `history had not come`.
- `TestHistoryComesThoughSendBuffersHoldCancelledReplies` passes in the same model at 0.5 Mbit/s.

## Cures that failed

- Counting a call that was given up for its silence as a sign of a thin line ended most fetches at 0.2 Mbit/s, but no fetch of history at 0.1.
- Asking nobody after such a call, until the line has had the time to carry 2 MiB, also ended them at 0.1 Mbit/s if the buffers were small. With larger buffers, or at 0.05 Mbit/s, it did not.
  It would also let two liars and one stalled honest peer stop all fetches on a fast line for 80 s, which is the worse bug.
