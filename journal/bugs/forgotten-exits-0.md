# forgotten-exits-0: `obligation` and `side` exited with 0 for a forgotten date

**Found by.** The seventh hunt.

**How it showed.** Every other command exits with 6.

**Cause.** Neither looked for that state.

**Fix.** Both exit with 6.

**Cost.** None.

**Tests.** `TestAForgottenDateIsNoRefusalAtATerminal`, which had demanded the 0.
