# old-note-swallows-payment: after a repeat on another computer, the next equal payment is taken for the old one

**Found by.** The attempt to break the members' fixes.

**How it showed.** It exits with 0, and nothing more is paid. The fix of [repeat-pays-twice](repeat-pays-twice.md) brought this in, and stays because a second payment cannot be taken back.

**Cause.** The first computer cannot know that the result was printed elsewhere.

**Still open.** The command says that it is a repeat on standard error, in its text, and as `repeat` in JSON. An age limit on notes would only bring back the second payment after a long outage.

**Tests.** `TestAnOrderThatWasRepeatedOnAnotherComputerIsOver` is expected to fail.
