# same-genesis-replay: two networks of one genesis take each other's signatures

Open. Listed in the review of 0856bba. No cure has been tried.

## Cause

Every signature covers the hash of the genesis, and nothing that differs from one founding to the next.

## What a cure needs

Anything that is fixed before the nodes' first start can be copied with their folders. So a random value in `keygen`, `genesis` or `join`, or a secret in the mark `data/founding`, only makes the slip less likely.
Refusing to found after the origin would stop a rehearsal that came first, but not a twin, and would break every late start.

The value must come from the nodes as they found the network, and be agreed by all three groups. Members sign offline, so it must then be in the genesis file that they hold, and a genesis without it must sign nothing.
That adds a step to founding, and must apply to new networks alone.

## Test

`TestARehearsalsDepositIsVoidOnTheRealNetwork` is expected to fail.
