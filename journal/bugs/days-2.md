# days-2: anybody's open dated trades made every funding read go through archived history

## How it showed

Two members kept a trade of one cent open from each past cycle. A third, whose only trade was of today, could not read its funding while the archive folders were away.

## Cause

The feed found an open obligation's row by indexing all the batches of its stretch, whoever was reading. The feed of the cycle that at last settles such a trade did the same. A funding read also read the filing of the shard's last batch, which in a quiet shard may be archived.

## Fix

A shard keeps a lasting record of each obligation with a distant last day: its row, and how many obligations of its buyer, seller and venue come before it in its stretch. So its position in a feed is the same as when it is read from its batch. If all that a later cycle says about a stretch concerns such obligations, the feed indexes those records and reads no batch. That choice follows from the log alone, so pages stay equal at all authorities. Any other obligation that is open keeps its day from being archived.

The filing of the last batch is read only if its cycle has yet to settle.

## Tests

- feed: `TestOldTradesWithDistantDatesAreToldWithoutTheirBatches`, for plain, shaped, matched and venue trades. Without the new index it fails with `the archived record ... was read`.
- intake: `TestATradeThatSpansTwoStretchesIsCountedInEach`.
- The first case, `TestFundingNeedsNoArchivedBatchOfOtherMembers` in test/faults, printed `while the archive folders are away, the funding of one trade of today cannot be read`. It now passes, also for a holder of the dated trades.

## Cost

Intake raises three counters for each obligation. A shard's snapshot has those counters, and there is a new kind of lasting record, so the format of the data folder changes. No signed bytes changed.

A funding read still goes through every stretch in which anybody has a dated trade open, though only through those trades, and only in the data folder.

## The attempt to break it

By reading, a second reader compared the positions in the lasting index with those made from batches, for members, venues and the operator. They also followed a funding read, a status, a retry and a cancellation of an old open trade through
every record that those use. None is archived while the trade is open, and a retry of a forgotten date is never saved again. Nothing was found, and no test was added.
