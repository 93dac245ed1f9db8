# peers-checkpoint-held: liars could keep a node downloading, for hours, a checkpoint that only they had

## How it showed

It was found by test, in the attempt to break the fix of [peers-inbox-held](peers-inbox-held.md). A node that is rebuilt downloads the latest checkpoint that more peers offer than could be Byzantine.
The honest ones among those then lose it, as when later ones have replaced it and they are restarted, or the node is cut off from them for ten minutes.
The liars go on serving it as slowly as the transport allows, which is over ten minutes for each MiB. The node stays behind meanwhile, though the honest peers offer a later checkpoint. Nothing is lost.

## Cause

A download ended only when it was complete, or when every holder had failed three times in a row. Nobody but its holders was asked, and the offers were not read again.

## Fix

Every ten minutes a download counts the holders whose last call has not failed. If all of those could be Byzantine, and the peers agree on a checkpoint that is no older, it begins afresh.
The one holder that is left may also be honest and slow, while the liars refuse. So each further download has twice as long, until one succeeds.

## Tests

Both run on a fake clock.

- `TestLiarsCannotKeepANodeDownloadingACheckpointThatOnlyTheyHave` printed `the honest peers had a later checkpoint, but none had come after 11m0s`.
- `TestLiarsCannotMakeANodeGiveUpEveryDownloadFromASlowHonestPeer` passed before the fix. Without the doubling it printed `no checkpoint had come after 1h0m0s`.

## Cost

Nothing changes for a download of under ten minutes. A longer one that has too few holders left loses its chunks, and can take up to three times as long in all. Liars can still waste those ten minutes. No format changed.

## The attempt to break it

Nobody but its author has tried yet.
