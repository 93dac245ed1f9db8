# misconduct-unreported: some forgeries and double votes were never reported

## How it showed

It was listed in the review of 0856bba.

## Cause

Entries behind a stream's first 32 MB in a block were put off unchecked. The engine dropped CometBFT's reports of two votes at one step.

## Fix

Those entries are checked until the block's first fault is found. Two votes are reported as junk is, and the log line has both, with their signatures.
A node is not reported for the two heights after it has said that it does not vote, since it may have [lost its disk](forgotten-votes.md), nor a seat that is changing hands. A liar can use the first excuse too.

## Tests

`TestAForgeryBehindAStreamsLimitIsReported` and `TestTwoVotesAtOneStepAreReported`.

## A lead that is no bug

A later review suspected that a liar could replay a drill's vote, and so get an honest node named. The report holds two votes of one step, each signed for this network by that node's key, so it is true:
a copy of the key has been run. A rehearsal by the runbook has other seeds, so its votes do not verify.
