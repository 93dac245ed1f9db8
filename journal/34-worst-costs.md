# 34. The most that one sender can cost

## The problem

Reviews of d4ae1c5 found many ways in which one party could stop the service, and most had one cause: nothing bounded the cost of what a
member or a peer sent. Entries 26 to 33 mend the cases that were found. This entry is about the cases that were not. We went through every
call and every peer message, and asked what its sender gains by repeating it, inflating it or withholding it.
The resulting table is in [runs/message-costs.md](runs/message-costs.md).

Reading found five holes. None had been shown by a test.

| sender | what it could do | now |
| --- | --- | --- |
| two members | Make a cycle as large as intake allows, which the council holds in memory. | A rule of the network limits each member's new obligations in a cycle. |
| one member | Send the same saved rows for ever. Each retry is stored and ordered, because its answer needs five signatures. | Each caller has an allowance of rows that save nothing. |
| one member | Read old cycles in turn, so that all seven authorities sign each again. | A caller can have 200 signed again in a second. |
| a peer | Send forged quorums of votes. They were verified on the one goroutine for which every honest vote waits. | After one forgery, that peer's quorums are not verified at that height. |
| a peer | Keep the handlers of both its connections busy. A request of 14 bytes asks for 64 signatures. | Each other node has a budget of processor time. |

## A member over its limit is put off, and not refused

A refusal tells a member that it may book the trade again. But whoever holds both signatures could send the same row in the next cycle, and it
would then be saved. So `OBLIGATION_LIMIT` and `RETRY_LIMIT` are no answer at all, and the SDK goes on trying. The shard enforces the first,
because a Byzantine authority would not. An honest authority also keeps such rows out of its batches, or they would fill the disk while being put off.

The first version of that screening was wrong. It asked whether each row would save something, so 4,096 copies of one new row all passed for
new. A review then found three more kinds of row that looked new and were not ([the review](runs/review-hostile-members.md)).

## A peer's processor time

| option | verdict |
| --- | --- |
| A price for each topic | Not built. A table of prices goes stale whenever a handler changes, and misses the next topic. |
| Charge the time that passes | Not built alone. On a busy host an honest peer would be charged for the time in which its handler did not run, and slowing its votes would deepen the overload. |
| Read the thread's clock for every long message and one short message in eight | Built first. The handler must be tied to its thread meanwhile, which slows it when it waits for a lock. |
| **Charge the time that passes while the budget is nearly full, and read the thread's clock after that** | Kept. An honest peer's short messages are hardly ever timed by the thread's clock. |

The third option is commit 935797f, and 0b62638 replaces it. In three margin storms of seven cycles,
median finality was 127, 255 and 118 ms with it, and 122, 202 and 108 ms with no budget at all. The second pair ran while the host was disturbed.
We did not repeat that comparison for the fourth option.

One Byzantine node then repeated every kind of message and call for 8.5 s. This is the processor time that each of four victims used beyond a
neighbour that nobody attacked, over three runs on a quiet 32-core host, with each process held to four cores:

| | least | most |
| --- | --- | --- |
| with the budget, which allows 15.8 s | 10.7 s | 14.0 s |
| without it | 9.6 s | 16.1 s |

We had expected a larger difference. The attacker has only four cores itself, and calls already had a quota for each topic. Without the budget the
worst victim passed the bound in two runs of three, so the test tells the two apart only narrowly. The budget is a ceiling for a stronger attacker
than the one that we built.

On a busy host, repeating every kind cost a victim at most 87 MB more memory than its neighbour. Inflating every kind cost 153 MB, and replies of
64 MB to a node that was being rebuilt cost 269 MB. None cost a megabyte of disk. The tests allow 600 MB of memory and 64 MB of disk.

## What all the bounds cost an honest network

These compare d4ae1c5 with 380c220, which has entries 26 to 34 and the third option above. They ran in turn on a quiet 32-core host, with
12 cycles of 40,000 obligations. The figures are milliseconds from the cut-off to finality, for each of three runs.

| | median before | median after | worst before | worst after |
| --- | --- | --- | --- | --- |
| 3% short | 43.8, 41.4, 39.4 | 46.6, 43.6, 43.0 | 48.8, 58.3, 45.7 | 55.0, 54.1, 50.5 |
| a margin storm | 120, 109, 110 | 137, 135, 135 | 155, 130, 122 | 155, 171, 148 |

So an ordinary cycle is about 3 ms slower, and a margin storm about 20 ms. A trace puts about 1 ms of the former in netting and hashing, and spreads the
rest over the four rounds of ordering. In the storm, taking out either the ledgers' clock readings or the timing of handlers won back 4 to 12 ms in the two undisturbed runs.

## What is left

- TLS handshakes and HTTP/2's own frames are bounded in memory, and not in processor time.
- Members' rows that an honest node forwards are charged to that node. A review could not get one slowed with 205,000 ledger transactions in 7 s, but a large league might.

## Handshakes, frames and long receipts

The budget read the clock of the thread that runs a handler. A TLS handshake and a ping have no handler, and the standard library spreads their work over its own goroutines. On one core, with the client's work included,
300,000 pings took 0.39 s on the peer port, and 500 handshakes took 0.36 s on the API port. One connection could therefore keep a core busy.

- **Limit bytes.** A ping has 17 bytes, so a limit that held pings down would stop batches. Not built.
- **Count frames, and charge an estimate for each.** Chosen. Package `overhead` reads only the nine bytes of each frame's header. A ping is charged about three times what it took. The 30 µs for a request is a guess.

A peer pays from its budget for bulk messages, so `PeerCores` is unchanged. On the API port a budget for each member would have been wrong, because a council process passes on all members' calls over one connection.
There each call with a good token earns its connection some overhead, and the rest waits at a turnstile with the handshakes, where addresses take turns. For that the API now does its TLS below net/http, as the peer port does.
TLS's own key updates are not counted. The library allows 16 between two records of data, and each of those records is charged.

An inbox stored one long receipt for each number, to bound its disk. A corrupt ledger could give different authorities different ones, and then no five would ever store the same. The bound is now a rate:
another receipt after a minute, and the wait doubles up to an hour. The authority must still have an attestation of the other receipt, which its tally takes only once it has forgotten the first.

We looked for parts of the transport that a library could replace, and found none that could go without a change of behaviour. A topic's quota and a peer's budget look alike, but one bounds bytes and the time of disks, and the other the processor.
