# newcomers-repeat-says-nothing-saved: a repeat exited with 4, though its order took effect

**Found by.** The ninth hunt, in the commands.

**How it showed.** A member that a motion had admitted repeated an unanswered `reserve` while the council was down. It was told that nothing was saved, and the reservation was then held.

**Cause.** The command asks the council who the member is before it looks for its note.

**Fix.** Any command that gets no answer before it has looked for its note now looks for one of the same command and flags, and exits with 5 if there is one. It has not read its file by then, so a note for another file counts too. That errs towards a repeat, which is safe.

**Test.** `TestARepeatThatFailsBeforeItFindsItsNoteMayStillBeSaved`.
