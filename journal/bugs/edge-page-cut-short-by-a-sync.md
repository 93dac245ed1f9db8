# edge-page-cut-short-by-a-sync: a page of outcomes could end sooner than the same page at every other authority

## How it showed

By reading, and then by a test. No run on real processes is known to have shown it.

A shard can be two cuts behind its council. If it caught up, as by a state sync, just as a read of `GetOutcomes` began a cycle, the page could end with that cycle though later ones belonged on it.
Its rows were true and its cursor skipped none. But PROTOCOL.md says that a page stays true for good, and the same question got a longer page afterwards. The odd page could not count among the three that must agree.

## Cause

A page ends when its cycles have had so many batches. A cycle's batches were counted from two records, and the earlier cycle's was read first, with no check that it was there.
If both cycles were cut between the two reads, all the shard's batches since the genesis counted as this cycle's.

## Fix

The later cycle's record is read first. Once that is there, so is the earlier one.

The three other places that read the earlier cycle's record either check that it is there, or have already seen a later one.

## Test

In internal/server/feed, `TestAPageEndsInTheSamePlaceIfItsShardCatchesUpMeanwhile` lets the shard catch up after each of a page's first reads. Without the fix the page ended a cycle too soon.

## Cost

None. No format and no signed bytes changed.

## The attempt to break it

Its author [moved the shard on after every read](../runs/sixth-hunt.md#changes-between-two-reads-of-one-call) of all three kinds of page, and found nothing more.

A second reviewer found nothing either. By test, the fix's test fails with the old order of reads, and no page changed when [a repair or a new retention cut-off](../runs/sixth-hunt.md#changes-between-two-reads-of-one-call) fell between two reads.
By reading, the test has no goroutine or clock. `Unsettled` and an index's first batch read the earlier cycle's record only after a later cut or batch has been seen, and `savedIn` checks that it is there.
