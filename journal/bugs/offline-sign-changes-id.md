# offline-sign-changes-id: offline, `sign` tidied an id that was saved as it was written

**Found by.** The review of 0856bba, by reading.

**How it showed.** The same row then had a second identity, and nothing said so.

**Cause.** Only the authorities know what is saved, and they were given an eighth of the timeout.

**Fix.** They have the whole timeout. If they cannot be asked, the tidy id is signed, and the cell is written out as it stood. Every reader since 0856bba takes that for the tidy id, by its signature. `submit` then refuses the row if the untidy id is saved.
Where the cell cannot be kept, the file is refused: with `--json`, and on a network that began at version 1. To refuse always would refuse ordinary files. No shard could check it, since the two ids belong to different shards.

**Cost.** A read in `submit`, which only a party can make. An apostrophe before an id is a rule of the format, so offline it only gets a warning.

**Tests.** `TestScripts/untidy` and `TestAnIDThatMayBeSavedUntidiedIsNotTidiedOffline`.
