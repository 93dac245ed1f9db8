# same-genesis-replay: two networks of one genesis took each other's signatures

## How it showed

The review of 0856bba listed it. A trade or a deposit of a rehearsal was good on the real network.

## Cause

Every signature covered the hash of the genesis, and nothing that differs from one founding to the next.

## Fix

`korvane genesis` and `korvane init` write a charter. The authorities add random seeds as they first start, and the network's id covers those. [The design](../94-seeds.md) has the options.
Networks that began before keep their id. `korvane up` and `replay` draw new keys for each network that they start, and need no seeds.

## Cost

A first start takes about half a second longer, or 2.5 s with an authority missing. Nothing can be signed before it. A running network does no more work.

## Tests

`TestARehearsalsTradeIsVoidOnTheRealNetwork` starts two networks on copies of the same folders. `TestEachFoundingMakesAnotherNetwork` also gives the second the first one's seeds.
They replace `TestARehearsalsDepositIsVoidOnTheRealNetwork`, which gave two state machines one id and so had no founding.
