# scrub-drops-last-copy: the scrub could throw away the last copy of a block

**Found by.** The attempt to break the fix of [may-destroy-skips-unsealed-history](may-destroy-skips-unsealed-history.md), which brought it in.

**How it showed.** Three running replicas lost their file of blocks while the fourth was down. After a scrub, the fourth could no longer fetch a confirmed deposit from them.

**Cause.** When a block could not be written again, the scrub dropped the blocks in memory, so that they would be fetched.

**Fix.** They stay. The node says that it is not whole until they are pruned, or fetched again after a restart or after they have left its memory.

**Test.** `TestAScrubKeepsTheCopyInMemoryOfABlockWhoseFileIsGone`.
