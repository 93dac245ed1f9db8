# may-destroy-skips-unsealed-history: the last sound copy of the newest history could be given up

**Found by.** The ninth hunt, in the operators' tools.

**How it showed.** Blocks rotted at three replicas while they ran. `may-destroy disk` said yes of the fourth. After the next restart the ledger stayed down, and a confirmed deposit was gone.

**Cause.** The reading that [archive-loss-unseen](archive-loss-unseen.md) added covered only the days that the last checkpoint names.

**Fix.** The scrub reads all that a restart needs: the log's blocks from the disk, the latest checkpoint's file, and the blobs since. A damaged block is written again from memory, which may have the last copy. Anything else comes from the peers, and until then the node is not whole.

**Cost.** Those files are read once an hour, and when asked, within the same share of the time as before. A checkpoint is read as a stream.

**Tests.** `TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart` and `TestABlobThatNoCheckpointNamesYetIsReadToo`.
