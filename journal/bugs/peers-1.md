# peers-1: a peer that stopped reading made a call that never ended

## How it showed

A Byzantine node took a call, stopped reading its socket, sent pings and 8 MB of reply, and then a harmless frame now and then. A state sync, or the
fetching of a long receipt, waited for that call for as long as the liar liked, and nothing settled. The SDK, and so `korvane status`, could be held in the same way.

## Cause

The HTTP/2 client of net/http writes window updates from inside `Body.Read` and `Body.Close`, on the caller's goroutine. No context ends that write.

## Fix

The new package `base/wary` runs the request and reads its response on a goroutine of its own, and hands the bytes over through a pipe that the context closes.
If net/http is still at work 10 s after the caller has gone (30 s in the SDK), the connection is closed, which frees it. The transport and the SDK both send every call through it.

## Tests

- `TestACallEndsThoughThePeerHasStoppedReading` printed "a call with a deadline of 1s has not returned after 30s".
- `TestACallEndsThoughTheNodeHasStoppedReading`, in the SDK, printed "a call that was cancelled has not returned after 30s". It proves the suspicion about the SDK, and does not depend on the kernel's buffers.
- `TestACallEndsWithItsContextAndItsConnectionSoonAfter` checks both times exactly, on a fake clock.
- The first cases, `TestACycleSettlesThoughAReplicaStopsReadingTheCallsForALongReceipt` and `TestAReplicaReturnsThoughAPeerStopsReadingItsCallForOffers`, now pass on real processes.

## Cost

One more goroutine for each call, and one more copy of each response. No format changed.

## The attempt to break it

By reading, a second reader followed each way out of `wary.Sender.Do`, and found no wait that outlasts its context. By test, the reader blocked the writes of 129 links with the caller's own messages, where the first case uses pings.
The stuck replies then took a gigabyte between them, which is [peers-reply-windows](peers-reply-windows.md). That test matters beside the first case, whose pings no longer filled the socket in a run with 129 links, probably because the new code reads in larger pieces.
The SDK holds up to 4 MiB of each such response for 30 s, and PROMISES.md now says so.
