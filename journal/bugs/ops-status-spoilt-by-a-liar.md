# ops-status-spoilt-by-a-liar: a Byzantine node could make `status --json` fail, or have its figures taken for the group's

## How it showed

By reading, and then by test.

- An authority whose watch key was given could answer with a lock's age that is no number. The last replica of a ledger to sign could name a cut-off before the year 0. The report could then not be written as JSON, so the command would print none, and exit with 1.
- With five authorities down, two liars made the report say "99 cut, 99 committed", with no sign of doubt. With three down they could invent a delay. The state and its exit code were right.

Both broke O1.

## Cause

Those values went into the report unchecked. When fewer than a quorum sign, the figure that is used may be one that only liars gave.

## Fix

An overview with such an age is left out, and the cut-off is bounded. The figures of so few nodes are called unconfirmed, and the nodes are named.
They are still shown, since they are all that an operator has in such an outage, and the console finds the latest cycles by them.

## Tests

`TestAByzantineNodeCannotKeepTheReportFromBeingPrinted` failed in all four cases before the fix, and so did two cases of `TestJudge`.

## Cost

One more line in the report of such a group.
