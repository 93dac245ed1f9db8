# handover-outruns-newcomer: the next handover did not wait for the last newcomer

## How it showed

The review of 0856bba found it by reading. Quick replacements could leave more empty disks than the budget allows.

## Cause

It waited for a quorum, which may be without the newcomer.

## Fix

Each authority also waits until it has once seen that newcomer caught up, and keeps that in `arrivals`. So a newcomer that goes down later holds up nothing.
One that never comes is no longer waited for once its own replacement is enacted, even if other handovers are ahead of that, nor while a group awaits its recovery.

## Tests

`TestAHandoverWaitsForTheLastNewcomer`, `TestANewcomerThatNeverComesIsWaitedForUntilItsReplacementIsEnacted` and `TestWhichNewcomersHoldUpNoHandover`.
`TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst` used to want the second handover before the first newcomer had started. It now wants it only afterwards.
