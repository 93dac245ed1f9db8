# ops-4: a leftover motion let one operator halt again, or end an emergency halt

## How it showed

Two motions for the same thing were open, and one was enacted. The other kept its four approvals for up to 30 days. After the halt had ended, one ballot halted again. A leftover `resume` ended a later halt.

## Cause

Only the replacement of its mover ended an open motion early.

## Fix

After a cut has enacted every motion that has five approvals, it voids each open motion that makes the same change as one just enacted, or the opposite change (`governance/leftover.go`).
Another value for the same key, seat or rule counts, since it would undo the decision. A motion that replaces an operator whose key has not just been replaced is spared.
A void motion is remembered until it lapses, so its ballots cannot open it again. There is still no way to withdraw a motion.

## Tests

governance: `TestApprovalsOfAHaltThatIsOverHaltNothing` and `TestApprovalsToEndOneHaltDoNotEndTheNext` are the first cases. They printed `settlement is halted after one operator's ballot: got true, want false`
and `settlement is still halted after one operator's ballot: got false, want true`, and now pass. `TestACutVoidsOnlyTheMotionsWhoseMatterItHasDecided` has the limits of the rule.
The simulator's model has the rule too, and a governed run must meet a leftover motion.

## Cost

A `resume` or a `reinstate` cannot be left open before its halt or suspension is enacted. It must be proposed afterwards. No format changed.

## The attempt to break it

A second reader went through every kind of change against the rule, and through the order at a cut, repairs, replaced operators and replayed ballots. No leftover can repeat or undo a decision on the same matter, but for the motion that the rule spares.
A `release-for` is not voided by a `release-all`, since they are different changes. A test then found that the fix let one operator swell the list of motions until no client could read it: see [governance-leftovers-swell-the-list](governance-leftovers-swell-the-list.md).
The runbook now says to propose a reinstatement only once the suspension is enacted.
