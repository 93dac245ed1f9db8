# lone-lock-has-no-bound: lost proposals left waits that liars could spend

## How it showed

The review of 0856bba found it in the journal: [the earlier fix](log-lone-lock-doubles-the-wait.md) left up to 53 s for one block.
Those schedules lose proposals for a number of rounds, and no protocol can bound a block while that lasts. What can be bounded is the time afterwards. After ten minutes of losses, one schedule in six had decided nothing a minute later.

## Cause

The wait for a proposal doubled each time that it ran out, up to five minutes. A silent proposer could then spend all of it.

## Fix

Beyond 10 s it grows by only 50 ms a round, unless more proposals than could be Byzantine have been seen to take longer at this height. A slow link shows itself in that way, and a lost proposal does not.
Those steps at first had no end, and nor had those of a failed round's last wait. Each now adds 10 s at most. So after losses of any length a silent proposer costs 30 s at most.
On a fake clock, four nodes that had lost every proposal for six hours took 62 s over the next block, and now take 29. That run takes three minutes, so it is no test.

## Cost

A link on which a proposal takes over 20 s is waited for only once that has been seen of more proposers than could be Byzantine. A late proposal is timed whenever it comes, and peers relay a block, so we know of no network that this stops. It is not proved.

## Tests

`TestABlockFollowsSoonAfterProposalsHaveLongBeenLost` and `TestProposalsThatTakeAMinuteAreStillWaitedFor`. `TestADayOfLostProposalsLeavesNoWaitOfAMinute` was expected to fail, with 93 s. It now counts both waits, and allows 30 s.
