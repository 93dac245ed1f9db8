# 123: the readers' share

## The problem

When 600 members connected and read their day, finality went from 0.2 s to 8 s, and the council [recorded an outage](bugs/readers-cause-outage.md).
[The scheduler](66-one-scheduler.md) held readers only if it had seen them flood in the second before, and for 750 ms at most. It did not count handshakes, calls without a token, or the encoding of answers.

## How it was measured

Fifteen nodes and the driver had two cores of a busy host, and took 8,000 trades every 4 s. On two other cores, 600 clients with new connections asked for funding, and six cycles later for their day.
The figures are an authority's own, from cut-off to finality. Each row is one run.

| design | calm, ms | worst with the crowd, ms | waits for an outage | the crowd's median wait for funding, and for its day |
| --- | --- | --- | --- | --- |
| 1ac4d928 | 217 to 309 | 16,938 | 7 | 25 s, 18 s |
| A fixed share of the cores, and a hush at each cut-off | 213 to 289 | 10,596 | 8 | 19 s, 8 s |
| **The same, and a crowd's share follows how late timers are** | 119 to 208 | 537, and 258 or less in the other cycles | 0 | 18 s, 8 s |
| The same, with the floors below | 115 to 225 | 390, and 286 or less in the other cycles | 0 | 20 s, 8 s |

## What failed

- **A fixed share was the first guess, and did next to nothing here.** Fifteen processes each took half of the cores that they could see, which were the same two. Intake fell behind between the cut-offs, so cycles
  were late before the hush began, and outlasted it. On a host of its own a node needs no more than the fixed share.
- **A crowd could at first be left a 256th of every ration**, which is four handshakes a second. On a starved host, 200 writers with new connections then waited up to 10 s for acknowledgements, which we put down to that without tracing it.
  Outside a hush handshakes now keep a 16th, and other reads a 64th. That run was not repeated.
- **The first measurement showed nothing either way**: the crowd had one core, and could not overload anything, and the driver that timed finality shared it.

## Options that were only reasoned

| option | why not |
| --- | --- |
| Run reads on threads of low priority | A starved thread that holds one of Go's processors stops the collector, and so settlement. |
| Slow all reads when timers are late | One member's statement would crawl on any busy host. A few readers are bounded by their own round trips, so only a crowd is slowed. |
| Serve history from a process that does not vote | On a shared host it takes the same cores, and funding needs the present. |

## What it costs

The worst cycle is still over twice the usual one on these shared cores, where the target is one and a half. It has not been measured with a host for each node.
In a hush, a class of reads at a node of four cores has 16 ms a second and 4 ms saved up, which is 20 calls. A member that makes hundreds of reads a second waits for that cycle's finality.
A new connection waits with the crowd's, so a command that begins in the last moments before a cut-off, beside a crowd, may miss it. Writes on open connections never wait.
Feeds' pages no longer stop for 350 ms at every cut-off. Only indexing does.
