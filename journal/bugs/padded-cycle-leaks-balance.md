# padded-cycle-leaks-balance: a padded cycle's bound still tells what a member holds

**This bug is open.** The attempt to break [small-cycles-leak-amounts](small-cycles-leak-amounts.md) found it.

## How it showed

A seller added 500 sales of a cent, in as many securities, to a cycle in which its buyer alone was short. From the bound it put that buyer's cash at 6,809, which was 6,789.

## Cause

The bound is published from 1,000 legs on, whoever has made those.

## Fix

Not tried. The bound could go to operators alone, but promise 11 gives it to members. Counting members in place of legs needs that count in the cycle's record.

## Test

A case of `TestACyclesSharesDoNotTellWhatAMemberHolds` is expected to fail.
