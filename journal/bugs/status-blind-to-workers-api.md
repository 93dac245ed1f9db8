# status-blind-to-workers-api: `status` exited with 0 while members could reach no worker

Fixed. Found on real processes by the seventh hunt.

## How it showed

With the workers' API ports cut off, nothing could be submitted, and `status` said SETTLING with every worker live.

## Cause

It asked only the 15 listed addresses, and a worker counts as live by its reports on the peer link.

## Fix

`status` and the console now call each worker that the routes name, as a member would. They warn of one that does not answer, and do not count it towards its shard's quorum.
A lying authority can cast doubt only on itself.

The shard does not move to its standby. A firewall may shut out members and not the council process, so that process cannot tell.

## Test

`TestAWorkerThatCannotServeIsNotTakenForSound` saw no warning before the fix.
