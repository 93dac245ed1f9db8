# lapsed-switch-blocks-rollback: a motion to switch that lapsed left every folder closed to the old release

## How it showed

The review of 0856bba found it. The runbook said so. One node that is away until the motion lapses is enough.

## Cause

Signing readiness raised the folder's format, and nothing lowered it.

## Fix

A node notes on disk that only a motion has closed its folder, and when the last such motion lapses. Whatever shows it a real switch deletes that note first. Once it has settled a cycle that was cut after the lapse, and the note is still there, it lowers the format.
A switch that counted would have been enacted by that cut, and every group takes the amendment before that cycle's commit. A worker follows its council process back, unless it has itself reached the later version.

The other half of the report is [retired-worker-holds-up-switch](retired-worker-holds-up-switch.md).

## Cost

One more small file in the data folder, which earlier releases pass over. A folder that 0856bba closed, or whose note is damaged, stays closed. So does every folder while nothing settles.

## Tests

`TestFoldersOpenToTheOldReleaseAgainOnceASwitchHasLapsed` on real processes, and `TestAFolderIsReopenedOnlyIfNothingButLapsedMotionsClosedIt` with a restart after each step.
