# hung-worker-keeps-shard: a worker whose disk hung kept its shard from a sound standby

Fixed. Found on real processes by the seventh hunt.

## How it showed

With the disks of three workers hung, no trade was acknowledged, though every council process stood by. Their `/readyz` stayed 200. That broke promise 21.

## Cause

A report needs no disk, so such a worker never fell silent.

## Fix

A worker stops reporting, and is not ready, once blobs have waited 10 s and none has been stored. The standby then takes over as it does from a paused worker, and the worker catches up like one when its disk returns.

## Cost

Intake waits about 12 s if three hang together. Each write of blobs takes one more mutex. A worker with no standby also stops answering reads while its disk hangs.

## Test

`TestAWorkerThatCannotServeIsNotTakenForSound` got no acknowledgement before the fix.
