# audit-unreadable-file: a file that the host could not read made a sound history fail

## How it showed

By reading, and then by a test. If an audit log could not be opened or read, as for want of permission, `korvane audit` printed `FAILED` and exited with 3, which says that the history is not sound.
With `--shards` it also wrote that finding into the shard's report, which the last step believes.

## Cause

Every error on the way through a file was taken for a finding.

## Fix

An error of the host ends the audit with no verdict and no report, and the command exits with 1. A file that is missing, cut short or changed is a finding as before.

## Tests

`TestAFileThatThisHostCannotReadIsNoFinding` printed `council.tape: it is not an audit log`.

## Cost

None.

## The attempt to break it

A second reader followed, by reading, each error of opening and of reading through the skim, the replay and a shard's report. None gives a verdict or leaves a report.
A test then showed that a report of a file that really was damaged went on failing the history after the file had been put right: [audit-report-of-a-damaged-copy](audit-report-of-a-damaged-copy.md).
