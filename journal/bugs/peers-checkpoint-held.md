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

Nothing changes for a download of under ten minutes. A longer one that has too few holders left loses its chunks, and takes up to three times as long in all, or longer if liars time their refusals, as described below. Liars can still waste those ten minutes. No format changed.

## The attempt to break it

A second reader changed no code. Both tests passed three times with the race detector, and the rest was by reading.

- **Liars cannot restart a download for ever.** Each time that one is given up the wait doubles, and only a whole checkpoint or a restart of the node takes it back. So it comes to outlast any download, also on a slow link whose honest calls fail now and then.
- **They can cost more than three times the download,** which was the bound first given here. The holders are counted after every wait, so liars can seem to serve until the last count before the end.
  A download of 100 minutes from one honest holder is then given up after 90, 80, 80 and 80 minutes, and takes 430 in all. That is less than one whole download for each doubling.
- **The ledgers.** The count is held against the faults of the node's own group, which is one there, and the table of failures has a place for every node.
- **Overflow.** The wait passes 63 bits at its 24th doubling, and those before it last over 300 years.
- **Leaks and races.** The watcher ends with the download, and its calls for offers within 20 s. If a download succeeds while the watcher is asking, the count may be left at one, so that the next begins with 20 minutes.
- **The promises.** The fix only added a sentence and a test to the row of `TopicCheckpoint`. No bound in it was raised or removed.
