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

`TestAMotionWithFiveApprovalsIsNotCalledCertain`, `TestARepairIsPrintedWithNoTimeAtWhichItLapses` and `TestARepairIsShownWithNoTimeAtWhichItLapses` each failed before the fix.
`TestThePageSaysWhenEachMotionLapses` has the page's words, in a real browser.

## Cost

For a repair, the command's JSON has no `lapses`, and the operator's API has a `lapses_ms` of zero.

## The attempt to break it

**One more case was found, by reading and then by test.** A repair waits for no cut, and lets every motion lapse that would then have over 30 days to run, even one with five approvals.
Both sentences about an open motion left that out. The command now adds it for such a motion, and `TestAMotionThatARepairWouldLetLapseSaysSo` failed before it did.
The console still gave such a motion's time with no condition. It now adds the warning, by the browser's clock, and `TestThePageSaysWhenEachMotionLapses` has a third motion for it, which failed without the warning.

By reading, nothing else stops a motion with five approvals: a cut enacts before it lets anything lapse, and has no limit on how many. No test reads the old sentence or the JSON's `lapses`, and test/independent takes that time from the motion's bytes.
The console's browser tests pass, on a real network too. The demo's was not run.
