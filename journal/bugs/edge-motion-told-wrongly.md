# edge-motion-told-wrongly: operators were told that a motion was certain, and when a repair would lapse

## How it showed

By reading. Of an open motion with five approvals, `korvane motion` said that it "will be enacted at the next cut". An older motion goes first at that cut.
It can make this one void, or replace an operator and so leave it with four approvals. `TestAReplacedOperatorsWordCountsNoMore` already shows that such approvals are dropped.

Of a repair of the schedule, the console and `--json` gave a time at which it lapses. A repair stays open past that time, until its cycle is cut.

The rules were right, and are as GOVERNANCE.md has them. Only what operators were told was false.

## Cause

The sentence looked at one motion alone. The time was copied from the motion's bytes, whatever its change.

## Fix

The sentence names its condition. It cannot be made certain, since an older motion can get its fifth approval at any moment before the cut. `--wait` gives the outcome.

A repair is shown with no time, and the console says that it lapses when its cycle is cut. The help of `--lapse` says so too.

## Tests

`TestAMotionWithFiveApprovalsIsNotCalledCertain`, `TestARepairIsPrintedWithNoTimeAtWhichItLapses` and `TestARepairIsShownWithNoTimeAtWhichItLapses` each failed before the fix. No test has the page's words for a repair.

## Cost

For a repair, the command's JSON has no `lapses`, and the operator's API has a `lapses_ms` of zero.

## The attempt to break it

Nobody else had tried when this was written.
