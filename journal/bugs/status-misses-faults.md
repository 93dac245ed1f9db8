# status-misses-faults: `status` missed some misconduct

## How it showed

The review of 0856bba listed it. `status` said nothing of a node that withheld its signatures, of a forged batch that only a worker had found, or of junk from before a restart.

## Cause

It took a node's own word that it signs. It asks no worker. The count of junk was in memory alone.

## Fix

Each node keeps its peers' last shares of its instructions or receipts, and names those that are linked and have sent no good one for three cycles and 20 s. `status` warns once more say so than may be Byzantine.
It still counts that node in the quorum, since one that has only just caught up looks the same until the next cut-off.

Junk is counted by key, in a file of the data folder, which is written at most once a minute for each proposer. Workers send their counts to their council process.

## Cost

One more lock for each share. A late share is verified only when somebody asks.

## Tests

`TestAPeerWithholdsIfItIsLinkedAndSendsNoGoodShare`, `TestOnlyJunkIsHeldAgainstAProposer`, `TestJudge`, and on real processes `TestAProposerOfJunkIsStillNamedAfterARestart` and `TestANodeThatWithholdsItsSignaturesIsNamed`.
