# drill-counterfoil-stops-sound-group: a drill's counterfoil could stop the real group

## How it showed

The attempt to break [counterfoils](../92-counterfoils.md) found it on real processes, before any release had them. A drill ran on snapshots of a ledger, beside the real one. The real replicas were then restarted one at a time, or two were restored from those snapshots. The drill's counterfoil stopped them for good.

## Cause

A node took whichever copy had started first for the true one. Only their heights showed that the original had run on, and an idle ledger's does not move. A node that is restored by itself is an old copy indeed, but its group has lost nothing.

## Fix

Each second a node notes the time in a file, without a sync. A copy that started before that time binds nobody. Nor does one bind a node that found more than *f* peers voting when it started.
A whole group that goes back starts with a quorum, and more than *f* of those have stamped, so it still stops.
A second attempt restored one replica from the drill's snapshot during a power cut, so that it started with its group. So a start's height is the one at which the node has caught up. That case has no test of its own.

## Tests

`TestADrillThatBeganBesideAnIdleOriginalExtendsNothing`, and on real processes `TestADrillsCounterfoilStopsNoReplicaThatJoinedARunningLedger`.
