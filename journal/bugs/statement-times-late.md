# statement-times-late: a power cut can make a statement's times late by the whole outage

**Found by.** The review of 0856bba, by reading.

**How it showed.** It takes two replicas that lose power within 0.1 s of applying a block.

**Cause.** A reading of the clock is synced after its block can be read.

**Still open.** Not tried. To sync it first would put a sync before every finality. To sync it sooner would only narrow the gap.

**Tests.** `TestAPowerCutDoesNotMoveTheTimeOfFinality` is expected to fail. With a kill in place of the power cut, the time is right.
