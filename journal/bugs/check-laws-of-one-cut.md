# check-laws-of-one-cut: the simulator's model counted a key that was never in force

This is a bug in a test. The shards were right.

## How it showed

About one run in a thousand, with fresh seeds and the simulator's options mixed at random, failed with `batch a8691485 is not answered with [{CONFLICT ...`. The shard had said `KEY_REPLACED`.

## Cause

The model of [intake-two-former-keys](intake-two-former-keys.md) asked whether either key was good under any law that began with the trade's cycle. One cut had enacted a delisting and then a new key, and the law
between the two still had the old key. No row is ever judged under such a law.

## Fix

The model goes by the law that was in force for that cycle, and those of later cycles. It still demands one exact answer for every row.

## Tests

The seeds that had failed now pass. The committed seeds never reached the case.

## Cost

None.
