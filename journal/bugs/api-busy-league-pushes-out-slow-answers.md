# api-busy-league-pushes-out-slow-answers: a league that keeps calling can have a long response to a slow reader cut off

**This bug is open.**

## How it showed

In the attempt to break [api-unread-answers-push-out-longer-ones](api-unread-answers-push-out-longer-ones.md), on real processes. Sixteen members each left one response of `Submit` unread, a row short of a full call.
Another member made a full call, with a receive window of 16 KiB that stood for a thin line. Before it read on, nine more members made calls like the first sixteen, which took 42 to 67 ms. Its response then ended with a broken stream, in each of three runs.
A league can do that again at each retry and at every node, which breaks promise 19. The member's rows are taken, so nothing is lost and no answer is wrong, but it does not hear so.

A response that the connection takes at once is in danger only while it is being encoded. The SDK asks for range paths, which make its responses much shorter, and it was not tried. It does not make its calls smaller after a broken stream.
By arithmetic, a league of 600 cannot do it to a member that has under 110 rows of `Submit` unsent at a node.

## Cause

A response is spared only until others of its limiter's size have been made, and calls of empty rows make those quickly. After that the member with the most unsent rows loses its oldest response. A node cannot tell a slow reader from one that never reads.

## Cures that were weighed

None was built. If the oldest response lost, or if each were spared for a fixed time, the league would need only to renew all of its own in that time, which is 16 calls.
To weigh responses by their bytes, in the same 80 MB, would spare any of under about 130 KB from a league of 600. To have the SDK cut a call's rows anew after a broken stream would cure it for the SDK.
Each changes the path of every `Submit`, and there was no time left to test that.

## Tests

apiserver: `TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay` is expected to fail, with `Ada has lost her response`. It makes the same calls of a limiter alone.
