# queued-after-revocation-settles: a status called a trade queued that had settled before a revocation

The review of 761de822 found it.

## How it showed

With 250,000 queued, a status that was read after a revocation said that a trade waited for room. It had settled in a cycle that was still being concluded.

## Cause

A revocation is answered from the lookahead, which runs ahead of the council, and its point named no cycle.

## Fix

If there may be a queue, the answer waits until the council has come as far, and its point names the last commit. The revocation takes effect at its place in the log, as before.

## Cost

While there is a queue, or settlement is behind, the answer can wait for netting.

## Tests

`TestARevocationsPointHasEveryCommitBeforeIt`.
