# copied-trial-is-one-network: two copies of a trial's folder take each other's signatures

**This bug is open.** It is what remains of [same-genesis-replay](same-genesis-replay.md), which the review of 0856bba listed.

## Cause

`korvane init` makes every key and a genesis without seeds, so the network's id is fixed before any node runs. A copy of the folder has that id.

## Why it is not cured

`init` wrote a charter at 87ebc18b. That broke trials that follow 0856bba's documents, and start a gateway or sign before any node runs. What is signed before the folder is copied must be good on both copies, so no cure keeps those trials working.

A network from `korvane genesis` does not have the bug. Whoever has a folder from `init` has every member's key in any case.

## Cost

None, since nothing has changed. The cure that was undone cost the trials above.

## Test

`TestATrialsTradeIsVoidOnACopyOfItsFolder` is expected to fail.
