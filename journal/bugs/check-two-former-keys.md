# check-two-former-keys: two tests' models failed a right answer to two former keys

These are bugs in tests. The shards were right, and the committed seeds never reached either case.

## How it showed

With fresh seeds and the simulator's options mixed at random, 6 of 6,400 runs failed, the first with `batch a8691485 is not answered with [{CONFLICT ...`. The shard had said `KEY_REPLACED`.
So did 2 of 300 runs of `TestEveryKindOfRowAndChangeMixed`, with small totals added: a row `was told` its acknowledgement, `and now` `KEY_REPLACED`.

## Cause

Both come from [intake-two-former-keys](intake-two-former-keys.md).

- The simulator's model asked whether either key was good under any law that began with the trade's cycle. One cut had enacted a delisting and then a new key, and the law
  between the two still had the old key. No row is ever judged under such a law.
- The mixed test's oracle had not been given the rule. It took a row that two former keys had signed for a retry of the row with the same terms that their successors had signed.

## Fix

The model goes by the law that was in force for the trade's cycle, and those of later cycles. The oracle allows `KEY_REPLACED` in just the case that G3 names, for which it checks the signatures itself.

## Tests

All eight runs now pass.

## Cost

None.

## The attempt to break it

A [second reader](../runs/changed-tests-correctness.md#the-models-of-two-former-keys) found both models as strict as they were.
