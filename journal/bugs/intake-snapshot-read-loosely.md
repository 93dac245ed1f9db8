# intake-snapshot-read-loosely: a shard restored bytes that no shard would write

## How it showed

`FuzzRestore` of package intake failed after two seconds of fuzzing. A snapshot that named one sender twice was restored, and gave another snapshot afterwards. CI runs only that fuzzer's seeds.

No node could be harmed, since it restores only its own checkpoints and those on which its peers agree.

## Cause

The counts of rows written and of modifications, and the unmatched sides, are written in order. Their readers did not require that order.

## Fix

They do now, and a side may be listed only once. The bytes that are written have not changed.

## Tests

The failing input is the fuzzer's seed `a-sender-twice`. After the fix, a minute of fuzzing tried 1.4 million inputs and passed.

## Cost

One comparison and one look-up for each side that is restored.

## The attempt to break it

A second reader found no honest snapshot that is refused. By reading, a side's number rises with every batch and row, and a side whose id has been taken is never kept again.
By test, the shards, the council and both ledgers were restored from their own snapshots after each of 70 steps of 60 histories with every kind of row.

Late snapshots of 20 of those histories were then damaged at several hundred places each, in five ways. The council had the same looseness, in what waits from each venue for each member, which no seed of its fuzzer has.
It now requires that order too, and `TestWhatWaitsFromVenuesIsRestoredOnlyAsItWasWritten` failed before that. No other damaged snapshot was restored and then written differently, and none caused a panic.

A third reader found no honest snapshot that the council's new rule refuses, by reading. The loads are written by venue and then by member, and no member's number passes the count by which the places are reckoned.
