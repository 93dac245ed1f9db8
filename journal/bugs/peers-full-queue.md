# peers-full-queue: workers that had stopped took all the room of those that had not

## How it showed

A reader of [peers-slow-reader](peers-slow-reader.md) suspected it, and a test showed it. Once one of an authority's processes had stopped reading, and then about half of the others, a peer
dropped every message to the rest. That lasted until those links closed, which a link to a process that is stuck but still answers heartbeats does not.

## Cause

The first to stop could take half of the queue. Each of the others then had an equal part of the whole, though only half was left.

## Fix

Once half is taken, each link has an equal part of twice what is still free. The parts begin as large as before, and shrink as the queue fills. An authority with one process has the whole, as before.

## Tests

`TestWorkersThatStopOneAfterAnotherLeaveRoomForTheLast` stops all but one of 2 to 21 processes, on each lane. It printed `3 of 4 workers have stopped, and the others get no message`, and the like for every larger number.

## Cost

Beside one process that has stopped, each of n links has about 1/(n+2) of the queue, where it had 1/n. No format changed.

A link that is below its part takes a message of any length, so enough stopped processes can still reach the bound on memory, at which messages are dropped as docs/PROMISES.md says.
By calculation, that first happens on the bulk lane when 12 of 13 have stopped and every message has the greatest length, or 23 of 24 with batches of 2 MB. With more processes, a smaller share of them is enough.

## The attempt to break it

A test that was not kept stopped all but one of 2 to 64 processes, one after another and all together, with messages of 1, 2 and 4 MiB. The last one was refused a message only with very long messages, at the bound on memory.
On the bulk lane that first happened with 13 processes at 4 MiB, as calculated above, with 22 at 2 MiB and with 39 at 1 MiB. On the urgent lane, messages of those lengths would do it with 5, 8 and 13.
Stopping together took more processes in every case.
