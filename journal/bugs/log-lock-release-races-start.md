# log-lock-release-races-start: releasing a lock raced with CometBFT's start

## How it showed

It was found by reading the fix of [log-lock-outlives-skipped-round](log-lock-outlives-skipped-round.md), and then shown by the race detector. A node stops just after the vote that makes a later quorum, and restarts.

## Cause

`releaseLock` writes CometBFT's state without its mutex, which is sound only while no other goroutine reads that state. But CometBFT's `Start` copies the whole state after it has begun the consensus goroutine.
It uses only the height and the time from the copy, so no vote could go wrong. A test that restarts nodes could have failed now and then under the race detector.

## Fix

The consensus goroutine handles nothing until `startEngine` has returned. Nothing else reads the state from outside that goroutine.

## Test

`TestALockIsReleasedRightAfterARestart` makes that start 24 times. Under the race detector it failed in eight runs of eight before the fix, and passed in fifteen of fifteen after it.

## Cost

One receive from a closed channel between every two messages.

## The attempt to break it

A second reader looked for a deadlock, by reading, and found none.

- `started` is closed by a deferred call, so also when a start fails or panics. CometBFT returns no error once it has begun the consensus goroutine.
- Only that goroutine calls `TxsAvailable`. The replay runs before it exists, and does not call it.
- While it waits it holds no lock. What is left of the start copies the state, sets a timer that never blocks, and queues the signer's few votes where there is room for a thousand.
- An engine is stopped only after `startEngine` has returned it.

By test, the four tests of stalls each passed 120 runs on a busy host, with 1, 2 and 32 threads, and half of them under the race detector.
