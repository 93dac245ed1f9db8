# recovery-drops-acknowledged-rows: the rows of a recovered council's open cycles were the survivors' word

## How it showed

The review of 0856bba found it by reading. A survivor that lied, or was on a fork, could leave out acknowledged trades, and no gap was stated. The same held for a ledger's last half second.

## Cause

The head that [covers an acknowledgement](heads-last-second.md) is a block's. An export had no blocks, so the plan held it only to that head's height.

## Fix

`export --disk` also writes the log's last blocks. The plan checks their chain against the kept heads. Each signer's rehearsal then gives those blocks to the nodes' own state machines, which must come to the same audit logs.
Earlier history is bound by the last commit and by the signed audit record. If the blocks do not reach back that far, the plan states a gap.

A signed head for each shard was the other design. Shards run in workers, so every head would have waited for all of them, and acknowledgements would have had to wait for it too.

## Cost

An authority whose blocks are small keeps 20,480 of them, where it kept about 6,000.

## Tests

`TestASurvivorWithOtherBatchesIsNotBelieved`. The simulation's disasters hide a batch from a salvaged history, and check that whole disks give no gap.
