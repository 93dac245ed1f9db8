# same-genesis-replay: two networks of one genesis took each other's signatures

## How it showed

The review of 0856bba listed it. A trade or a deposit of a rehearsal was good on the real network.

## Cause

Every signature covered the hash of the genesis, and nothing that differs from one founding to the next.

## Fix

`korvane genesis` writes a charter. The authorities add random seeds as they first start, and the network's id covers those. [The design](../94-seeds.md) has the options.
Networks that began before keep their id. The commands for trials, `up`, `replay` and `init`, draw new keys for each network, and give it no seeds. So [two copies of one folder from `init`](copied-trial-is-one-network.md) are still one network.

## Cost

In one process a founding took about half a second, and it waits 2 s more for a missing authority. On starved cores it took 8 s. Nothing can be signed before it. A running network does no more work.

## Tests

`TestARehearsalsTradeIsVoidOnTheRealNetwork` starts two networks on copies of the same folders. `TestEachFoundingMakesAnotherNetwork` also gives the second the first one's seeds.
They replace `TestARehearsalsDepositIsVoidOnTheRealNetwork`, which gave two state machines one id and so had no founding.
