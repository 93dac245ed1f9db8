# stranger-who-never-reads-fills-node: a caller with no token could fill any node's memory

## How it showed

The review of 0856bba found it. Sixty connections asked `GetInfo` 1,000 times each, and never read their sockets. The node grew by 1 GB.

## Cause

Eviction took a call out of the count, and reset its stream. In HTTP/2 a stream ends only once that reset is written, so with a full socket the handler stayed for ever. A member could escape the bounds on unread responses in the same way.

## Fix

In [the serving layer](../88-serving.md), such calls count against their connection, and the connection with the most is closed. Headers and strangers' answers are counted too.

## Cost

A timer and a mutex for each write to a socket. Frames of HTTP/2 have 64 KiB at most, where they had 1 MiB. Neither was timed.

## Tests

`TestCallersWhoNeverReadHoldNoMoreThanTheirRoom`, `TestCallsThatOutlastTheirHandlersAreCounted` and `TestLongAnswersAndManyHeadersAreCounted`.
