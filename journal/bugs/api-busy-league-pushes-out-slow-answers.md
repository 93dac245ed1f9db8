# api-busy-league-pushes-out-slow-answers: a league that keeps calling can have a long response to a slow reader cut off

## How it showed

In the attempt to break [api-unread-answers-push-out-longer-ones](api-unread-answers-push-out-longer-ones.md), on real processes. Sixteen members each left one response of `Submit` unread, a row short of a full call.
Another member made a full call, with a receive window of 16 KiB that stood for a thin line. Before it read on, nine more members made calls like the first sixteen, which took 42 to 67 ms. Its response then ended with a broken stream, in each of three runs.
A league can do that again at each retry and at every node, which breaks promise 19. The member's rows are taken, so nothing is lost and no answer is wrong, but it does not hear so.

A response that the connection takes at once is in danger only while it is being encoded.
By arithmetic, a league of 600 cannot do it to a member that has under 110 rows of `Submit` unsent at a node.

## What it does to the SDK

This was measured on real processes, once for each line. A league of 32 kept renewing unread responses at all seven authorities, 14 to 52 a second at each, while a member submitted new rows through the SDK.
The SDK asks for range paths, so its response to a full call was 37 KB. Its reads were slowed to stand for a thin line.

| The member's line | Rows | Result |
|---|---|---|
| Not slowed | 4,096 | All answered in 0.4 s |
| 128 KiB/s, segments of 1,400 bytes, a socket buffer of 8 KiB | 4,096 and 28,672 | All answered in 0.6 s and 2.2 s, with no broken stream |
| The same at 16 KiB/s | 4,096 and 28,672 | All answered in 2.6 s and 5.7 s, with no broken stream |
| 128 KiB/s, with the SDK altered to have an HTTP/2 window of 16 KiB | 4,096 | None answered in 16 s. Twenty calls ended with a broken stream, at all the authorities in turn. |
| The same at 16 KiB/s | 4,096 | None answered in 16 s |

So the SDK as it is was not starved. The likely reason is that its responses fit its HTTP/2 window and the node's socket buffer, and so count as sent at once. That is no guarantee: all of it ran on loopback, with one process to an authority, and only `Submit` was tried.
Once the SDK does lose a response, it goes to another authority with a call of the same size, and loses that too.

## Cause

A response is spared only until others of its limiter's size have been made, and calls of empty rows make those quickly. After that the member with the most unsent rows loses its oldest response. A node cannot tell a slow reader from one that never reads.

## Cures that failed

Four rules were built and tried on a limiter alone. In each of 50 rounds a league made 16 calls, Ada made a full call, and the league made 9, 17 or 40 more before she had read her response. The table says how many responses she lost.

| Rule | League of 25 | League of 600 |
|---|---|---|
| As it is | 50, 50, 50 | 50, 50, 50 |
| The oldest response loses. | 0, 50, 50 | 0, 50, 50 |
| Among responses that are no longer new, the member that has lost the most loses. | 1, 37, 50 | 49, 50, 50 |
| Among those, the member that has lost the fewest loses. | 50, 50, 50 | 3, 3, 5 |
| A member with an unread response is refused while the pool is over half full. | 50, 50, 50 | 50, 50, 50 |

The first of the four would pass the test below, and cure nothing, since the league needs only eight more calls. The last fails because each of the league hangs up on its old call before it makes a new one.
The pool holds 16 full responses, and each of a league can behave just as a slow reader does, so no order of eviction can be relied on to spare the honest one.

A fifth cure had the SDK halve its calls after each broken stream. With the window of 16 KiB at 16 KiB/s, all 4,096 rows were then answered in 5.3 s.
It was not kept. It helps no other client and no other call, and the unaltered SDK had not needed it. As built, it also split calls whenever an authority was down, and one failed part threw away the answers to the others.

Two cures were weighed and not built. If responses were spared for a fixed time and new calls waited for room, 16 members could hold up every `Submit` for that time, again and again.
To weigh responses by their bytes, in the same 80 MB, would spare any of under about 130 KB from a league of 600, but not longer ones. Each call's decoded rows would have to be counted too, or be freed before its response is written.

## Fix

No order of eviction can work, so nothing is evicted. A response's body is kept until its handler has returned, which frees the call's decoded rows, and is then counted in bytes.
Once all unread responses come to 64 MiB, a member that has 256 KiB unread already loses those that are made for it next. What others hold can never cost a member its first.
The price is memory: each member of a league can keep 256 KiB and one response. By arithmetic that is 1.2 GB if all 600 leave the longest response of `Submit` unread, and 6 GB for the longest status of shaped trades.

The memory for requests had the same fault. A call counted there with its whole request until its response was read, so 128 members with requests of 2 MiB could have a longer one evicted. It now counts 16 KiB once it is answered.

## Tests

apiserver: `TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay` overfills both, through the admission filter, with leagues of 25 and 599. `TestUnreadResponsesAreBounded` has the bound.
