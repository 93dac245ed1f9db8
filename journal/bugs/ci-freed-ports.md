# ci-freed-ports: more tests called a port that they had freed

These are bugs in tests, of the kind of [ci-port-of-a-dismissed-worker](ci-port-of-a-dismissed-worker.md). Neither has failed by itself.

## How it showed

- Three tests of the SDK close a fake node. Another test was made to ask for ports until it was given that one, and to say nothing there. `TestDeadNodesAreReplacedWithoutHedging` then hung.
- A proxy in the transport's tests went on leading to a closed node's port. With another test's node put there, `TestRestartedPeerIsFound` printed `gave up waiting until welcome back arrives`.

## Cause

The kernel gives a free port to whoever asks next, and all the tests of each package use the same keys.

## Fix

The SDK's `listen` keeps one connection open to each fake node until its test ends, so the port is given to nobody else. A closed node refuses calls, as a real one does. This replaces the copy of a dismissed worker's port, which hung up instead.
A node in the transport's tests turns its proxy away before it frees its port. No assertion changed.

## Tests

In the first experiment, none of six ports was given out in 60,000 requests each, where all six had been. In the second, the test passed.

## Cost

Two more open files for each fake node.

## The attempt to break it

A second reader found nothing, by reading. `listen` takes its own connection before any server does, so no fake node sees it. A node's `Close` leaves alone a proxy that a test has led elsewhere.
