# offline-sign-changes-id: offline, `sign` tidied an id that was saved as it was written

**Found by.** The review of 0856bba, by reading.

**How it showed.** The same row then had a second identity, and nothing said so.

**Cause.** Only the authorities know what is saved, and they were given an eighth of the timeout.

**Still open.** In part. They now have the whole timeout. If they cannot be asked, the file is refused on a network that began at version 1, whose commands signed such ids as they stood. On a later one it is signed with a warning, since to refuse every stray space offline would refuse ordinary files. There an id that was saved untidied through flags, JSON or the SDK can still get a second identity.

**Tests.** `TestAnIDThatMayBeSavedUntidiedIsNotTidiedOffline`, whose case of version 3 is expected to fail.
