# Checking signatures, and the links that carry them

All figures are from one core of a shared, noisy Xeon with AVX2, unless they say otherwise. Runs differ by 10 to 15%.

## The problem

An obligation has two signatures, and each of seven authorities checks both. One check takes 34 µs, so a cycle of
40,000 obligations would cost each authority 2.7 s, against under a millisecond for netting it.

Replicas must also agree on every signature. Single and batch checks differ on crafted ones unless both multiply by the
cofactor, and batches are cut differently at each node.

## What we do

`protocol/edsig` follows ZIP-215 everywhere. Single and batch checks share one decoder, and the tests hold both
against curve25519-voi's own ZIP-215 check, on keys and points with every torsion component and on all 14 encodings of
a small-order R. Keys of small order, or in a non-canonical encoding, are refused when parsed.

`VerifyAll` gives each row a random 128-bit weight and makes one multiscalar sum. A few dealers sign most rows, so the
terms of each key are merged first. Most rows then cost one decompression (4.5 µs) and one point with a half-length
scalar.

`go test ./protocol/edsig -run NONE -bench .` with 600 signers, Zipf exponent 1.1, median of three:

| rows, all good | 2 | 4 | 8 | 32 | 128 | 512 | 2,048 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| µs a signature | 37 | 34 | 28 | 24 | 13.4 | 10.5 | 8.5 | 7.6 |
| allocations a call | 1 | 5 | 5 | 5 | 6 | 6 | 9 | 18 |

Signing takes 14 µs, and parsing a key 4.5 µs (27 ms for 6,000 members).

The starting design's 7.4 µs is a floor that takes thousands of rows. **The size of batches matters more than anything
inside this package**: 32 rows cost nearly three times as much each as 2,048.

## Bad rows

A failing run is halved. The weights stay the same, so only the left half is summed again, and the right half's sum is
the difference. The search may sum twice as many rows as the batch has; what is left then is checked singly. That
bounds what a hostile member can cost us at about twice the single checks.

| bad rows | 1 of 2,048 | 4 | 20 | 200 | all | 1 of 32 | all 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs a signature | 17 | 31 | 46 | 58 | 62 | 44 | 68 |

These are the dearest kind, which decode and then fail. One that does not decode never enters the sum. Past about four
such rows in 2,048, batching gains nothing, so a sender of many should be slowed down where requests come in.

## Tried and dropped

| idea | result |
| --- | --- |
| Keep each key's table of multiples for the sum | 8 rows: 26 µs against 31. No gain from 32 rows up (24.6 against 24.3; 10.1 against 10.2 at 2,048), for 1.5 KB a member. |
| Batch from 3 rows | 33 to 38 µs, no better than single checks. Batches begin at 4. |
| Halve down to the last few rows | 32 bad rows of 32 took 80 µs each. Giving up on a short run once both halves fail made it 68. |

## Links

Nodes do not sign each message to each other. `internal/group/mesh` proves both keys once, in TLS 1.3 with keys pinned
from genesis. Its package comment explains how it tells a dead path from a slow peer.

| on loopback | |
| --- | --- |
| round trip of a 200-byte message, both ends in one process | 17 µs |
| stream of 200-byte messages | 1.4 million a second, one allocation each |
| stream of 256 KB messages | 810 MB/s |
| both lanes working after a cut that lost their connections, worst of 8 | 302 ms |
| 15 processes, calls working after a partition of 1, 3 and 11 s | 41, 60 and 304 ms |
| 15 idle processes held to two cores, all 356 connections | 0.26 to 0.31 of a core |

The idle cost is higher than we would like. It is the price of knowing within 400 ms that any of 178 directed links is
dead: about 4,700 heartbeats and echoes a second. We tried four ways to cut it, and kept none.

| idea | cores | why not |
| --- | --- | --- |
| Half the echoes, and bulk heartbeats every 500 ms | 0.25 | A small gain, for slower repair of a lost connection. |
| All nodes tick at the same instant | 0.26 | A small gain, and all the work then lands in one burst. |
| Echo on the receiver's own tick, to share a wake-up | 0.31 | No gain. |
| `GOMAXPROCS=1` in place of 2 | 0.25 | It is for whoever starts the nodes to choose. |

What would help is fewer watched links. 112 of the 178 join the council to a ledger, and could beat more slowly if
nothing needs prompt word of them.
