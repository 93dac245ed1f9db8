# held-side-wrong-reason: a side with `hold` and a `first_cycle` got `BAD_MODIFICATION`

**Found by.** The review of 0856bba.

**How it showed.** The protocol's document gives `BAD_SIDE`. The wrong reason is also called provisional.

**Cause.** The checks of a modification came first.

**Fix.** A stray first cycle is looked for before them.

**Cost.** None. No such row reaches a log.

**Tests.** `TestAOneSidedRowThatIsWrongInItselfIsRefused`.
