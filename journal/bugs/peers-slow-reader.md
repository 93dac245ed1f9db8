# peers-slow-reader: a slow reader pinned 160 MB for each worker that it named

## How it showed

It was found by reading, and then shown: five workers of one node that handled nothing had 640 MB of bulk messages queued for them.

## Cause

`queueBytes` bounded each link, and a node says for itself how many workers it has.

## Fix

It now bounds all of a node's links together. Once half is taken, each link has an equal part, so an honest worker that has stopped leaves room for the others.

## Tests

`TestANodesWorkersShareItsQueues` printed "640 MB are queued for one node". It also checks that a message gets through beside a stopped worker, and that closed links give their room back.

## Cost

Messages to an authority with many slow workers are dropped sooner. The protocols repeat or fetch what matters.

## The attempt to break it

A second reader, by reading only, found that the bound holds for any number of workers, and that one stopped worker leaves room for the rest. If one worker stops first, and about half of a node's
processes stop after it, the queues can fill, and messages to its other processes are dropped too until those links close. A test then showed it: [peers-full-queue](peers-full-queue.md).
