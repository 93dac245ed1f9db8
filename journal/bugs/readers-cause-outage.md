# readers-cause-outage: many readers at once make a healthy network record an outage

- **Severity:** delay
- **Who is affected:** All members, if hundreds of them read their whole day just before a cut-off, on nodes that are short of cores. A rush of a million trades a second can do the same.
- **What happens:** Finality takes twenty times as long. The council records an outage, and may abort attempts to wait for funding, though no node has failed. A cycle can then be five minutes late. Nothing is lost.
- **What to do:** Give each node cores of its own. Members should follow their feeds, and not read the whole day at once.

## How it showed

The review of 68e3ceba found it. Fifteen nodes shared four cores, and 600 clients read all their movements and outcomes. In three runs of four, finality went from under 400 ms to nearly 8 s. No test shows this yet.

Intake alone did it once [on 15 hosts](../109-where-the-time-goes.md).

## Cause

By reading: `api.GivingWay` holds readers for at most 750 ms, and they then fill the cores. A node that lags stops sending working pulses, so `Council.heedOutage` aborts.
