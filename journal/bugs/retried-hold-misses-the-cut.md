# retried-hold-misses-the-cut: a hold from an outage is sent again too late for its trade's cycle

## How it showed

[The twelfth hunt](../runs/twelfth-hunt-gateway-and-payments.md) killed all workers of a shard 7 s before a cut-off, gave 20 holds at a gateway, and started the workers again after the cut-off.
The gateway sent the holds again, and had their answers about 2 s after the workers' start. All 20 trades settled, in 4 runs of 4. The answers were true: each hold was refused, or saved for a later cycle.

## Cause

The council cuts on time while a shard is away. The shard then closes that cycle before it takes a new row.
After an outage of the council, the cut [waits for revocations](../../spec/outages.md#outages), and holds gain from that. But it waits only once a mandate has been given on the network, and only after an outage of 10 s ([why](../120-one-more-try.md)).

## Why it stays

To wait for a shard would stop all cuts, and so all motions, for as long as it is away. The wait could apply without mandates, and would then delay the first cycle after each restart of the council by up to 10 s. That has not been tried.

No change to the gateway can help, since the cycle is closed before any shard can take the hold. [Entry 148](../148-gateways-after-a-recovery.md#holds-after-a-shards-outage) weighs three changes to the council.

`TestAHoldFromAShardsOutageStopsItsTrade` is expected to fail.
