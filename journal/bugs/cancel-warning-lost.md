# cancel-warning-lost: `cancel` dropped its warning after a short pause

**Found by.** The review of 0856bba.

**How it showed.** Three authorities paused for 3 s. A cancellation with the wrong date was only called cancelled, and the real trade settled.

**Cause.** The read behind the warning has little time, so as not to hold up the cancellation, and its error was dropped.

**Fix.** The command says of each such row that it could not be checked.

**Cost.** None.

**Tests.** `TestACheckThatCouldNotBeMadeIsSaid`.
