# Thin links: streams that can be cancelled, and timeouts that learn

A review capped the bandwidth of the relays, which nobody had done before, and found three failures.

- A wiped authority was never rebuilt over 50 Mbit/s. Each second it asked one more peer for the same 8 MB, and our mesh could not
  cancel a reply. It received 561 MB for 84 MB of history.
- The blocks after a pruned gap counted only if they came within 400 ms. On a slower link every answer was thrown away.
- An entry of 1 MB at 8 Mbit/s took 70 rounds and 75 s. The wait for a proposal grew by 7.5 ms a round, and began again at each height.

Those figures are the review's. Ours below are single runs on four cores of a 32-core machine whose load was between 40 and 160.

## What moved to Connect

The bulk lane is now HTTP/2, with two Connect procedures. `Call` takes a request and streams the reply in chunks of 32 KiB. `Push` is one
long stream for large one-way messages. The mesh's call numbers, its reply and failure frames, and its extra room for replies are gone.

| option | why not |
| --- | --- |
| A third connection for HTTP/2, beside both lanes | Half as many sockets again, and the relays of a test hold two files for each. |
| A second port, or `http.Transport`'s own pool | It would need its own pinning, admission of strangers, redialling and eviction of retired keys. A pool dials on demand, which puts a handshake and slow start in front of the first piece of a cycle. |
| A `.proto` service with a method for each topic | The bodies already have one canonical encoding, and the Byzantine test node needs one place that sees every message. |
| Votes on streams too | A 3 KB message took 64 to 119 µs in our frames and 176 to 241 µs on a stream, and about twice the processor time. A cycle waits for a dozen such hops. |

So HTTP/2 runs on the connection that the bulk lane already had, after the same handshake. There are as many sockets as before: two for each direction of each pair.
They stay open, and the windows are 8 MiB from the first byte. `TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes that a cancellation could no longer stop;
we did not measure that separately.

**The package did not shrink.** We hoped that it would. Without tests it went from 1,470 lines to 1,928. The wire format of our own is smaller, but
joining `net/http` to a connection that is already open takes 250 lines, and the quotas for each peer are new.

**It was not free, either.** We replayed 20 cycles of 1,000 obligations on four cores that this nearly saturates, with the old and the new in turn.
At first an authority took 6.4 to 6.8 s of processor time against 4.8 to 5.9, and the median finality was 137 to 181 ms against 69 to 133. So:

- Joining Connect's five-byte prefix to its message, to save a frame and a system call, changed nothing that we could measure. We took it out again.
- Batches of up to 16 KiB went back to the urgent lane. They hold up no vote, and most batches are that short.
- An idle bulk connection pings once a second, and not three times.

After that it was 5.4 to 6.2 s against 4.9 to 5.8, and 106 to 168 ms against 91 to 145: still worse in each pair. In a profile of a fully saturated run HTTP/2 took
a tenth of the time, and seven in eight of its messages were reminders for a share. Those are sent only once an answer is 200 ms late. They stay on the bulk lane, because answering
one may read the disk, and votes must not wait for that.

With 15 obligations a cycle the two could not be told apart: medians of 74 to 115 ms for the new, and 95 to 113 for the old. The noise is larger than
any difference that matters, so `bench/run.sh` on a quiet machine has yet to say whether finality has changed.

## When to ask another peer

Cancelling is not enough, since six copies of a reply share the line until the first is whole. "Ask again when no bytes come" is not enough either:
a Byzantine peer sends a byte now and then. Package `pace` has the rule, which blobs, pieces and blocks share. A further peer is asked when every open download

- has been silent for a timeout, plus twice the usual time to a first chunk; or
- is slower than eight chunks a timeout, and than a third of the median peer; or
- has had 30 timeouts, because bytes that cannot be checked yet may be padding.

Each further download doubles the last two allowances. The first download is never given up, so a late answer counts. The first good one cancels the rest, and a peer that
was overtaken is asked last for a minute. (A [review](runs/review-byzantine-nodes.md) made that stricter.) A process has eight fetches of history going at most, so that each gets a fair part of the line.
Beneath all that, the mesh ends a call that falls 20 s behind 64 KiB a second.

Our first version had no median until some download had finished. At 10 Mbit/s all of the first eight looked slow, and the node received 1.34 times its history. Until
one has finished, a download is now credited with all that the line has carried.

`go test ./test/faults -run XXX -bench 'Rebuild$' -benchtime 1x -timeout 30m`, with everything that the node receives from its peers counted, TLS included:

| link | history | received | ratio | ready after |
| --- | --- | --- | --- | --- |
| **30 Mbit/s, 150 ms** | 85.8 MB | 92.7 MB | **1.08** | 27.7 s |
| the same, with up to 30 ms of jitter each way | 86.3 MB | 93.7 MB | 1.09 | 28.4 s |
| 10 Mbit/s, 30 ms | 86.9 MB | 109.2 MB | 1.26 | 88.5 s |
| no cap | 88.5 MB | 93.5 MB | 1.06 | 2.5 s |

We did not find out then where the rest of the surplus at 10 Mbit/s goes. [A later run](runs/two-stalls-that-were-none.md#the-surplus-of-a-rebuild-over-10-mbits) did.

## Peers that are truthful and slow

A peer could send the true reply at eight chunks a timeout, or take 95 ms to say that it had nothing. Nobody overtook it, so it was never demoted, and it was asked first in one fetch of six.

Always asking the fastest peer would send a whole rebuild to one peer, whose quota is four replies. So the order stays random, and a peer is demoted if its reply took three times as long as the median
of the others would have, and 20 ms more. Once that median is known, the least pace is 32 chunks a timeout. Both rules count all the chunks that the link carried meanwhile, so that sharing a thin link is no fault.
At first two slow rivals' chunks excused each other, and one fetch still took 8.5 s.

With a simulated clock, two slow peers of six and one fetch a second for 540 s:

| the slow peers give | time lost before | time lost after | longest fetch after |
| --- | --- | --- | --- |
| a short blob after 95 ms | 15 s | 1.7 s | 0.1 s |
| a full batch in 0.85 s | 123 s | 2.1 s | 0.14 s |
| 2 MiB of history in 8.5 s | 406 s | 7.5 s | 1.3 s |
| the same in 2.8 s | 252 s | 5.6 s | 2.8 s |

These are single runs, in which the order of the peers is random. In one run of `BenchmarkRebuild` afterwards, the node received 1.10 and 1.09 times its history over
30 Mbit/s, 1.22 times over 10 Mbit/s and 1.07 times with no cap. Earlier runs, with a third more history, gave 1.08, 1.09, 1.18 to 1.20, and 1.06.

## Timeouts

A wait grows each time that it is waited out at a height: by half for the first f times, and then it doubles. We count expiries and not rounds, because rounds with absent
proposers pass in no time, and would leave minutes of waiting behind a short stall.

What to remember across heights took three tries. The first two were rejected by reasoning, and not by a test.

1. **The timeout that last worked.** Any lossy minute would leave long waits behind, though no proposal had been slow.
2. **Twice the delay of the (f+1)-th slowest proposer.** Byzantine proposers cannot raise that by being late. But one can give an entry to a single
   node, which then begins round 0 alone. An honest proposer wakes only at that node's timeout, so each wait would double the next.
3. **The same, timing only rounds after the first**, which a quorum of votes begins everywhere at once. Chosen. It is 10 s at most, and halves every 30 s.

Timeouts alone met the target where each pair of nodes has its own 8 Mbit/s, as in the review's test. Where a node has one line for all its peers they did not: every node
forwarded the entry, and every node that had the block sent it to those still receiving it. Now a long entry is not forwarded while rounds are failing, and a long
block is repaired only after it has had time to arrive. The doubling came in the same step; before, the waits grew by half throughout.

`go test ./internal/group -run XXX -bench Megabyte -benchtime 1x`, on real TLS links without delay. The times are seconds until every node has the block, for a first entry and then a second:

| 8 Mbit/s for | nodes | timeouts alone | and no needless copies |
| --- | --- | --- | --- |
| each pair | 4 | 3.1, 1.1 | **3.4, 1.1** |
| | 7 | 5.7, 2.0 | **3.8, 1.1** |
| all that a node receives | 4 | 18.1, 18.5 | **5.4, 1.1** |
| | 7 | 61.9, 81.1 | **7.8, 1.7** |
| all that a node sends | 4 | 18.4, 10.4 | **7.4, 3.1** |
| | 7 | 49.7, 62.7 | **14.3, 6.3** |

In the last row the proposer needs 6 s only to send six copies.

## Left as it is

- A one-way message cannot be cancelled once it is queued, so the proposals of failed rounds still cross the line.
- A peer that pads its reply at full speed holds one fetch for up to 30 timeouts, once a minute. That is 3 s for a batch that a cycle waits for, where it was 100 ms.
- Below 64 KiB a second for each call, which is about 4 Mbit/s with eight fetches, long replies fail. We did not test such links.
- The relays have no packet loss, and no slow start. Nothing here was run on separate machines.
