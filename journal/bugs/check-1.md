# check-1: funding left out a held trade that a waiting cycle still settled

## How it showed

In a halt, a member held a trade whose cycle had been cut. The funding read left it out, the member funded what it was told, and another of its trades was rejected. It was also reported as edge-6.
The mirror case had only been read: a purchase counted as coming in once it was released, though the waiting cycles still held it.

## Cause

The read went by the present holds, and nothing said from which cycle they apply.

## Fix

A shard records the cycle from which a trade's holds apply, and `GetUnsettled` gives it as `on_hold_since`. If a cycle before that will still try the trade, the read counts what goes out and not what comes in.
A dated trade's first try is the first cycle of its settlement date, so a hold that comes before that is in time.

## Tests

`TestFundingCountsAHeldTradeThatAnEarlierCycleWillStillTry` is the case that first showed it. Before the fix it printed `"wanted" is carried in cycle 5: bob lacked 1 of XS0000000017`.
`TestFundingTakesWaitingCyclesInOrder` has holds and releases on either side of a cut, and so the mirror case.

## Cost

The record of a modification and a page of unsettled obligations have one more field. While cycles wait, a read may ask for more than turns out to be needed for a trade whose holds have just changed. No signed byte changed.

## The attempt to break it

By reading, a second reader tried holds and releases by either party on both sides of a waiting cut, and each errs towards asking for more. A dated trade that is cancelled in a halt was still counted, which a test showed: see [edge-cancelled-funding](edge-cancelled-funding.md).
