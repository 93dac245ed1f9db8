# ops-status-cycle-of-the-genesis: `korvane status` judged lateness by the cycle of the genesis

## How it showed

It was found by reading. A cycle is late a tenth of its length after its cut-off, from 2 to 30 s. After a motion had lengthened cycles from half a second to five minutes, status said `LATE` after 3 s, and exited with 3.
After a motion that shortens five minutes to ten seconds, it would have said `SETTLING` and exited with 0 until three cycles were overdue.

## Cause

Each run starts from the genesis, and took its copy of the rules before any node had told of an amendment. The console was right from its second turn on, since it keeps its client.

## Fix

If a cycle is more than 2 s past its cut-off, and every group has its quorum, status fetches the amendments and judges again. The other commands that use the schedule or a face value were read, and already fetch them.

## Tests

`TestStatusGoesByTheCycleThatAMotionHasSet`, in test/watch, runs nodes whose clocks are so slow that a new cycle is 3 s overdue as soon as it opens. It holds the verdict against the times in the same report, so a slow host cannot fail it. Before the fix the verdict was `LATE`.

## Cost

While a cycle is overdue, status and each turn of the console make one more round of small calls to the authorities. If five do not answer those, that takes another `--timeout`.

## The attempt to break it

A second reader searched the SDK, the commands, the console, statements, the servers and the alerts for uses of the cycle, the limits, the rules and face values. The alerts have fixed thresholds, and the nodes' metrics go by the node's own configuration version.
`funding` and `may-destroy disk` fetch the amendments first. That was by reading.

One more place had the mistake. On a later start, `korvane up` printed the genesis's members, securities and cycle as if they were in force. It now fetches the amendments.
`TestUpTellsOfTheRulesInForce` was told of "a cut-off every 500ms" before that, after a motion had made it 1 s.
A third reader found nothing wrong in that by reading, and the test passed 8 times of 8. The wait is bounded, and if it fails the network runs all the same.
