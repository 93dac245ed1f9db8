# audit-untold-in-a-halt: during a halt, a history still passed in which a shard had not been told of an amendment

## How it showed

Settlement was halted, and a motion then replaced a member's key. A shard's audit log lacked the motion, and had a later trade that the old key had signed. The audit passed, and counted the trade as open.
AUDIT.md says that the shards are held against the council at each cut.

## Cause

The fix of [audit-shard-not-told](audit-shard-not-told.md) compared a cut when its cycle was netted. No cycle is netted during a halt, or behind one that waits for a ledger.

## Fix

The audit of the council compares each cut as it meets it, with every shard whose audit log goes that far. The hashes have moved to the conclusion of a shard's report.

## Tests

audit: `TestAShardThatWasNotToldOfAnAmendmentIsFoundDuringAHalt` printed `PASSED: the history is sound`. `TestAShardMayEndAtAnyCutThatIsNotNetted` has honest shards ahead of the council and behind it.

## Cost

A shard's report has format 3, with 67 bytes for each cycle in place of 36, and an older one is refused. The last step holds 32 bytes for each cycle and shard.

## The attempt to break it

By reading, both sides take the hash at the same entry of one log, also for a cut that closes several cycles, and a shard that ends early is compared only as far as it goes. So no honest history fails.
Cuts that only shards had, past the council's end, were compared with nothing. That is [audit-shards-differ-past-the-end](audit-shards-differ-past-the-end.md).
