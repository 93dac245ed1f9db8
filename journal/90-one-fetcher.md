# One fetcher

**This design was built and then reverted.** Its code is in the parent of the commit "replica: revert the one fetcher", and "now" and "after" below mean that code.
It ended one of three bugs, narrowed another, and added about 100 lines. Its last three changes never ran on real processes, and nobody else had read the tests that replaced the meter's.
Before those changes it passed a rebuild over 16 Mbit/s, a rebuild among Byzantine nodes, a trickling peer, the rolling upgrade and two seeds of the simulation.

## The problem

Blobs, chunks and blocks had three download loops. They shared a meter with five estimates of the line: latency, pace, recent arrivals, crawls, and what cancelled replies had left.
Nineteen bugs came of it. Two are open: [sync-thinnest-line](bugs/sync-thinnest-line.md) and [peers-liar-behind-cancelled-reply](bugs/peers-liar-behind-cancelled-reply.md).

## The options

1. **Pieces of 32 KiB on the wire.** Nothing would need cancelling. But a blob is named by one flat hash, and 49ec826 serves only whole replies, so a fetcher of whole replies must stay beside it. Not built.
2. **No memory of the line.** Every late piece is raced among more peers than can be Byzantine. By arithmetic, a run of batches or blocks then takes 1.4 to 1.9 times what a thin line needs. Not built.
3. **That race, with its result remembered.** Built. A piece is what could always be checked alone: a chunk of 1 MiB, or a reply of blobs or blocks. No message changed.

So one figure about the line remains, which is par. The rules are in the comment of package `pieces`. Blobs, terms, items, legs and checkpoints share its loop.
The log keeps its own choice of peer, which depends on pruning and doubts, and shares the rest.

The old tests demanded opposite things of a silence after a cancelled reply. The way out is to drop copies at the start of a piece and not at its end, so that their send buffers empty while the winner is still coming.

## Numbers

These come from the models in `internal/replica`, on a fake clock, one run each. They leave out processors, disks and TCP. `TestAFastLineIsKeptBusy` has a round trip of 30 ms and pieces of 4 MiB.

| fetch | Gbit/s | floor | before | after |
| --- | --- | --- | --- | --- |
| a batch | 1, 10 | 64, 33 ms | 64, 33 ms | 64, 33 ms |
| 64 MiB of legs | 1, 10 | 567, 84 ms | 594, 113 ms | 594, 113 ms |
| a checkpoint of 256 MiB | 1, 10 | 2.18, 0.25 s | 2.21, 0.44 s | 2.26, 0.40 s |
| 2 GiB of history | 1, 10 | 17.21, 1.75 s | 17.23, 3.09 s | 17.29, 2.21 s |

At 1 Gbit/s a bulk fetch is about two round trips slower, since the window now grows only when a piece has been checked.

Twenty batches in a row took 1.18, 1.26 and 1.25 times what a line of 3, 1 and 0.5 Mbit/s needs. They now take 1.12, 1.10 and 1.10.

## What failed

- Dropping a piece's copies only once took 3.56 times what 3 Mbit/s needs. The leader waited behind them, seemed late, and was raced to its end. It may now be rid of rivals twice, and is then excused three times the wait that they had too.
- Par that lapsed after a minute took 4.08 times at 0.1 Mbit/s, where dropped copies need longer than that.
- Chunks never came over a line that had fallen to 0.044 Mbit/s, since all twelve were asked for again after the window had shrunk.
  Mending that was not enough, nor was letting a silent crowd excuse other pieces. With stalls remembered for longer than any rest, they came in four runs of five. That part of the bug stays open.

## Not done

Days are not sealed into bundles, and history is still in `replica`. [peers-beyond-five-seconds](bugs/peers-beyond-five-seconds.md) is in the handshake, which no fetcher touches.
Sending the first message of TLS without waiting for the greeting would save a round trip, and only double that limit.
