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
