# 88 One serving layer

## The problem

Nodes and the gateway each had guards of their own, and [both](bugs/stranger-who-never-reads-fills-node.md) [leaked](bugs/gateway-strangers-fill-memory.md). Their counts ended before the memory was free, or long after.
The hard part is in net/http: a stream of HTTP/2 ends only when its last frame is written, which may be long after its handler has returned, and nothing tells when.

## Options

| option | outcome |
| --- | --- |
| A timeout on writes (reasoned) | The turnstile lets in 6,500 calls a second, so 30 s hold 3 GB. A short one cuts off honest callers on slow lines. |
| Close the connection of every evicted call (reasoned) | One evicted call would cost a member all its others, and a worker all members'. |
| Keep an evicted call counted until its handler returns, and refuse newcomers (reasoned) | Callers who never read would keep everybody out. It also misses what outlasts a handler. |
| Charge a stuck connection for its evicted calls, and for the most handlers that it has had at once | Built first. A test that sent calls one at a time held 120, where 16 were allowed, since each handler had returned before the next began. |
| The same, with the handlers that have returned during the stuck write | Chosen. Only a connection that takes no bytes can be closed, and only once such connections hold a quarter of the room. |

Reading net/http showed three more ways to hold memory, none of which was tried on real processes. A connection keeps a buffer for its longest frame, so frames now have 64 KiB. A stream buffers 1 MiB of a request that
nobody reads, so the request is closed when the answer begins. Hundreds of headers take three times what a call was counted for.

The first version waited for an answer to be read only after a member's own share had been given back. `TestANodeUnderSiegeStillServes` caught that, at 804 MB.

## What is left

A connection with 1,024 handlers running may queue the headers of 4,096 more streams that it has reset. Strangers have room for two such connections. Buffers in the kernel are not counted.
