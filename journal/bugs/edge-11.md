# edge-11: a payment whose report could not be printed exited as a failure

## How it showed

This is also disk-6. With its output on a full disk, `transfer` paid and exited with 1. Its random id was only in the lost output, so a second try paid again.

## Cause

The id was first shown in the report, and each command mapped its own errors to exit codes.

## Fix

A command names an id or a trade date that it has made up on standard error before it sends, and sends nothing if it cannot. `motion propose` names its digest. Every call that may save something goes through
`caller.send`, after which `caller.conclude` gives the exit code 5 to every error that is not the network's answer. A closed pipe is such an error, where it used to kill the process.

That also mends the command's half of edge-14: `hold` exited with 4 if a later step of a long file got no answer.

## Tests

`TestScripts/unprinted` gives `transfer`, `match`, `urgent` and `motion propose` an output that cannot be written, and then repeats the payment as the message says. It uses a closed pipe in place of the first case's
full device, and printed `want exit code 5, got signal: broken pipe`. `TestNoFailureAfterTheFirstStepSaysThatNothingWasSaved` has the steps.

## Cost

One more line on standard error.

## The attempt to break it

By reading, a second reader followed every command that saves something to `caller.send`, and asked what repeating it does. `mandate` named nothing by which to repeat it, and a test showed that: see [edge-repeated-mandate](edge-repeated-mandate.md). `hold`, `release-hold` and `urgent` name no version, so a second run sets the conditions again, also if another desk has changed them meanwhile. That was left at first, and then fixed: see [edge-repeated-release](edge-repeated-release.md).
