# edge-repeated-mandate: repeating `korvane mandate` after exit code 5 could undo a revocation

## How it showed

In the attempt to break [known-4](known-4.md). The command gave a mandate, lost its report, and exited with 5, after which the same may always be sent again. A second run signed a second mandate, though another desk might have revoked the first.

## Cause

A mandate's number is its id. The command read it afresh in each run, and neither named it nor could be told it.

## Fix

The command names the number before it signs, and takes it as `--number`. It refuses a number that is ahead of its turn, since such a mandate could come into force after a later revocation.
The SDK offers the two halves of `SetMandate` as `NextMandate` and `GiveMandate`.

## Tests

`TestScripts/venues` loses the report, revokes, and repeats the command as it says. Before the fix the command named nothing.

## Cost

One more flag, and one more line on standard error.

## The attempt to break it

By reading, a second reader tried a repetition after a revocation, after a new key, and with a read that lags. The old number never comes into force again, and five agreeing authorities cannot go back.
A repeated `--revoke` ends a mandate that was given meanwhile, as a revocation is meant to. A test showed the same mistake in `hold`, `release-hold` and `urgent`: see [edge-repeated-release](edge-repeated-release.md).
