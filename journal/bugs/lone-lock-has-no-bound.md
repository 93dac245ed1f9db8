# lone-lock-has-no-bound: lost proposals left waits that liars could spend

## How it showed

**Part of this bug is open.** The review of 0856bba found it in the journal: [the earlier fix](log-lone-lock-doubles-the-wait.md) left up to 53 s for one block.
Those schedules lose proposals for a number of rounds, and no protocol can bound a block while that lasts. What can be bounded is the time afterwards. After ten minutes of losses, one schedule in six had decided nothing a minute later.

## Cause

The wait for a proposal doubled each time that it ran out, up to five minutes. A silent proposer could then spend all of it.

## Fix

Beyond 10 s it grows by only 50 ms a round, unless more proposals than could be Byzantine have been seen to take longer at this height. A slow link shows itself in that way, and a lost proposal does not.
So after losses of any length up to an hour, a silent proposer costs about 10 to 20 s. That is by arithmetic and tests, and no proof.

## Tests

`TestABlockFollowsSoonAfterProposalsHaveLongBeenLost` and `TestProposalsThatTakeAMinuteAreStillWaitedFor`.

## What is still open

Those steps have no end short of five minutes. After a day in which votes arrive and proposals do not, a silent proposer costs 93 s, once. `TestADayOfLostProposalsLeavesNoWaitOfAMinute` is expected to fail, and checks that arithmetic.
A cap was not tried: the steps are all that helps a link so thin that no proposal is ever seen to arrive.
