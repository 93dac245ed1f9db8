# 51. What a quiet network costs

## The problem

At the brief's real 133 obligations a second the 15 nodes used 4.6 cores, and 1.2 with no traffic at all. PostgreSQL uses 0.16.

Counting context switches showed why. An idle authority was woken 2,500 times a second, and each waking cost about 55 µs on this virtual machine, whatever it was for.
Almost none of that was work: heartbeats and their echoes on 14 links, the log's status, reports of progress, routes, requests for an instruction that might have
been lost, and HTTP/2's pings, each ten times a second or on a timer of its own. Under the trickle an authority spent about 9 ms on each block, and 73 blocks a
second carried two rows each.

## Idle

| option | result | verdict |
| --- | --- | --- |
| Lengthen every interval | Not built. A paused proposer would be noticed only after seconds, and every lost message would cost as long, at a cut-off too. | no |
| Probe a link only after sending on it | Not built. On paper a round trip of over 300 ms makes the link seem dead after every message, and at ten blocks a second it saves nothing. | no |
| Rest: once a second, unless something is at stake | 1.97 cores fell to 0.18 on a busy host | built |

A node rests when every cycle that is due within 0.7 s has settled, and no link has come or gone for 3 s. So it is never at rest from shortly before a cut-off until
finality, in a halt, or just after a fault. A link whose heartbeat is unanswered goes back to ten ticks a second by itself, and so does one with a call open, or
with an echo later than 200 ms in the last minute. The log's driver ticks only while a round is under way or a peer's status shows that it needs help.

The timers that remain fire on multiples of the time of day, so that one waking serves them all. HTTP/2's pings could not be paced, and were replaced by a call that nobody serves.

**The price:** between cut-offs a paused peer is noticed after 0.4 to 1.4 s, where it took 0.4. Meanwhile each of its turns to propose costs a timeout of 250 ms.
A peer that dies is noticed at once, as before, because its connections close.

## A trickle

| step | cores, on a busy host | blocks a second |
| --- | --- | --- |
| before | 6.8 | about 73 |
| rest, and small batches wait for the next multiple of 100 ms | 3.6 | 25 |
| and clients all ask one authority first | 1.56 | 13 |
| and that authority changes every 3 s, not every 200 ms | 2.0 | 14 |
| back to 200 ms, and all origins share the allowance of batches that need not wait | 1.35 | 11 |

I expected the first step to be enough, because seven origins that send at the same moment could share a block. But each batch is stored, signed for and answered by
all seven, and they do not reach the proposer together. The longer turn was a wrong guess too: it lost because each origin came to its turn with a fresh allowance.

Rows wait only while the whole shard takes under 640 a second, and never in the second before a cut-off, where waiting could cost a row its cycle. Above that rate
nothing has changed, so a compressed day is acknowledged as fast as before. The price is the median acknowledgement at the real pace: 52 ms, where it was 17.

What is left is CometBFT's signatures and the fsyncs of ten blocks a second. Fewer blocks would pass the 150 ms that an acknowledgement may take.
[PERFORMANCE.md](runs/performance-of-version-1.md#at-the-briefs-real-pace) has the figures from a quiet host.
