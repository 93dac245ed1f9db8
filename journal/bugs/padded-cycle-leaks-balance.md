# padded-cycle-leaks-balance: a padded cycle's bound told what a member holds

The attempt to break [small-cycles-leak-amounts](small-cycles-leak-amounts.md) found it.

## How it showed

A seller added 500 sales of a cent, in as many securities, to a cycle in which its buyer alone was short. From the bound it put that buyer's cash at 6,809, which was 6,789.

## Cause

The bound was published from 1,000 legs on, whoever had made those.

## Fix

Members get all that was due as the bound of every cycle, and the metrics, which need no login, have none. Operators read the tight one with their watch key ([entry 96](../96-room-behind-a-backlog.md#the-published-bound)).

## Cost

Members no longer see how near netting came to the best choice. Their bound is still true, and says nothing.

## Test

`TestACyclesSharesDoNotTellWhatAMemberHolds`, whose padded case was expected to fail.
