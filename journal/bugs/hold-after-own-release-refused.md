# hold-after-own-release-refused: an unanswered hold, a release and a hold left the trade released

**Found by.** A lead of the seventh hunt.

**How it showed.** The second hold was taken for a repeat of the first, and exited with 3.

**Cause.** A note took every later version for another desk's, even one from the same computer.

**Fix.** A new change first tells the notes of unanswered holds which of their trades it touches. Those are then held anew. The repeat of a release still yields to any later hold, since a trade that has settled cannot be held again.

**Cost.** A hold's note has eight bytes of each trade's hash, and each change reads the notes.

**Tests.** `TestScripts/repeats`.
