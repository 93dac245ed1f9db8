# edge-provisional-unprinted: some commands printed a refusal that can end as if it were final

## How it showed

By reading, in the attempt to break [known-7](known-7.md). `release-hold` said `not changed: MODIFICATION_LIMIT`, though whoever had seen the row could have it saved after the cut-off.
With `--json`, `transfer`, `mint` and `reserve` gave no sign that `UNKNOWN_MEMBER` leaves the id unused.

## Cause

The SDK marked those refusals, and the commands did not pass the mark on.

## Fix

`hold`, `release-hold` and `urgent` say so in words. They and the commands that take `--id` have `provisional` in their JSON, as `submit` does.

## Tests

`TestARefusalThatCanEndIsPrintedAsProvisional` failed for all three reasons before the fix.

## Cost

None.

## The attempt to break it

By reading, a second reader followed each command's refusals to its output. Those of `submit`, `match`, `cancel`, the three modifications and the commands that take `--id` all pass the mark on. Nothing was found.
