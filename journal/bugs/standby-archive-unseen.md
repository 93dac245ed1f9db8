# standby-archive-unseen: a standby worker's lost archive showed nowhere

## How it showed

The review of 0856bba suspected it, and a test showed it.

## Cause

An authority counted only the missing days of each shard's holder.

## Fix

It counts those of every worker that has caught up with the shard.

## Tests

`TestAStandbysMissingDaysAreShown`.
