# note-lost-with-its-folder: a note that is still owed is lost with its folder

It is what is left of [replay-of-what-left-no-trace](replay-of-what-left-no-trace.md), was found by a second reader, and is open.

- **How it shows.** The network does not take a note, in an outage or at the limit of provisos, and the folder is lost before the gateway has left it later. A replay of the word that was outdone then acts as it did before that fix. Refusals are not affected, since they wait for their notes.
- **Cause.** A side, a hold or a release is answered though its note is owed.
- **Fix.** None was tried. To call a saved hold `unknown` until then would hide that it is in force, and a firm could still lose the folder before its repeat.
- **Test.** `TestNoWordIsAnsweredWhileOnlyTheFolderHasItsNote`, expected to fail. It shows the gap, and not the replay.
