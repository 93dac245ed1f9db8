# handover-outruns-newcomer: the next handover does not wait for the last newcomer

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. Quick replacements can leave more empty disks than the budget allows.

## Cause

It waits for a quorum, which may be without the newcomer.

## Fix

Not built. Simply waiting for it would let a dead or Byzantine newcomer hold up every later replacement, its own included if another is ahead of that.

## Tests

`TestAHandoverWaitsForTheLastNewcomer` is expected to fail.
