# damaged-block-empties-memory: dropping one damaged block threw away the last copies of others

**Found by.** `TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart`, in one run of three on busy cores.

**How it showed.** All the blocks rotted at three replicas, while the fourth was down and lacked the last. The three had that block in memory, and lost it. The fourth skipped ahead, found no checkpoint so late, and never became ready.

**Cause.** The scrub reports an old damaged block, and goes on to [write the newer ones again from memory](may-destroy-skips-unsealed-history.md). Meanwhile the driver dropped the reported block, and emptied that memory. Whatever the scrub had not reached was gone.

**Fix.** Later blocks stay in memory, and those of the same file are saved from there.

**Cost.** None.

**Test.** `TestDroppingADamagedBlockLosesNoneThatIsInMemory` failed before the fix.
