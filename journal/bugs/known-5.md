# known-5: a wiped node was never rebuilt over a slow link

## How it showed

At 1.5 Mbit/s the link needs 130 s for 24 MB of history. After 390 s the node had received 73 MB and stored 851 bytes.

## Cause

The transport gave up any reply that fell behind 64 KiB a second, and eight fetches shared the line. Besides, every honest reply seemed slow there, so all six peers were asked for it.
The five copies that were cancelled left their bytes in the connections' buffers. The next reply waited behind those, seemed silent, and was asked of all six again.

## Fix

- The transport keeps a reply for as long as a chunk comes every 20 s.
- A further fetch of history, or of a checkpoint's chunks, begins only if the line has lately carried enough to bear it.
- Once more peers of a group than could be Byzantine have each taken 4 s over a reply, the line counts as thin. No timeout is then shorter than what the line needs for 2 MiB, at the best rate that any reply has lately shown.
  The log also stops taking a late heartbeat for a dead peer while it fetches blocks over such a line.

## Tests

- `TestAWipedNodeIsRebuiltOverAVeryThinLink` is the first case, on real processes. The rebuild now takes 208 s, and 39 MB are received.
- `TestCancelledRepliesDoNotKeepHistoryFromAThinLine` and `TestCancelledRepliesDoNotKeepChunksFromAThinLine` model the buffers. With the first two parts of the fix alone, neither fetch had ended at 0.5 Mbit/s after 24 simulated hours.
  Run at 0.2 Mbit/s, both now end, in up to 2.1 times what the line needs. No link under 1.5 Mbit/s was tried on real processes.
- `TestOnlyAnHonestPeerCanShowALineToBeThin`, `TestAReplyIsNotGivenUpWhileItsChunksKeepComing` and `TestHistoryIsFetchedOverAnyLinkWithLittleWaste` cover the parts.

## Cost

The first replies over a thin line still come several times over. On such a line a Byzantine peer can hold up a fetch for the longer timeouts, before it is asked last.
On a fast link, long fetches start one after another and not all at once. A line that cannot carry a chunk for each open call in 20 s still loses those calls, which are then made again. No format changed.

## Cures that failed

The first two parts alone passed a model of the line that had no buffers. On real processes the node had then received 46 MB and stored 3 MB after four minutes.

## The attempt to break it

By reading only. A second reader tried to make a fast line seem thin. Liars alone cannot. But with them, one honest reply that happens to stall for 4 s is enough, until the next reply of three chunks comes quickly or five minutes have passed.
A liar that is asked first in that time can hold a fetch for the longer timeouts. That delays, and prevents nothing. A third reader showed by test that the delay is longer than is documented, which is [peers-seeming-thin-line](peers-seeming-thin-line.md).

A third reader confirmed that with a test of the meter alone. After three replies of three chunks had each stalled for 10 s, the shortest timeout was 107 s. A quick reply of one chunk did not lower it, and one of three chunks brought it to 32 ms.
By reading, the outgoing validator cannot be a witness, because a log has only one, and the rate's divisor is never zero.
