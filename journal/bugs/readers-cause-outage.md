# readers-cause-outage: many readers at once make a healthy network record an outage

## How it showed

The review of 68e3ceba found it. Fifteen nodes shared four cores, and 600 clients read all their movements and outcomes. In three runs of four, finality went from under 400 ms to nearly 8 s.

Intake alone did it once [on 15 hosts](../109-where-the-time-goes.md).

## Cause

By reading: `api.GivingWay` holds readers for at most 750 ms, and they then fill the cores. A node that lags stops sending working pulses, so `Council.heedOutage` aborts.

## Fix

[Load now earns patience](../119-load-is-no-outage.md), and reads are rationed while a cycle settles. With both, one run of the same crowd had no outage, and finality stayed under 500 ms.
The crowd shared the nodes' four cores, on a busy host, and over two thirds of its reads ran out of time. The two changes were not measured apart there.

## Tests

`TestAStarvedLogIsThereWhileItOrders`, `TestOnlyLateTimersLengthenWhatAPulseHolds` and `TestStrainExcusesOnlyPulsesThatAreLate`.
