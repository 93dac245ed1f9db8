# retired-worker-holds-up-switch: a retired worker held up a switch of the protocol version for an hour

## How it showed

The whole-node simulation found it. After a shard had moved, its authority signed no readiness until its council process was restarted. The simulation's driver had been changed to do that.

## Cause

Readiness waited for every worker that the council process remembered, and it remembers a silent one for an hour.

## Fix

It waits a minute, which covers a restart, and for as long as any shard is unserved. Safety never rested on that wait: a restart forgets all workers, and one that returns with too old a release takes no block.

## Cost

A worker that is down for over a minute can miss a switch, and must then be upgraded before it runs again.

## Tests

`TestASwitchAwaitsASilentWorkerOnlyForAsLongAsARestartTakes`. The simulation's driver no longer restarts the council process.
