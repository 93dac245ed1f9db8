# settled-side-called-unmatched: a side that had settled waited again once its date was forgotten

Found by the tenth hunt. A repeat and `Find` said `saved`, `UNMATCHED`, for good.

- **Cause.** The gateway never stored the end of a side's wait, and fell back on the first result.
- **Fix.** It stores the match, the withdrawal or the expiry when it sees one. If it has seen none by the time that the date is forgotten, it says `forgotten`.
- **Cost.** One write for each such side, which nobody waits for.
- **Test.** `TestASideDoesNotWaitAgainOnceItsDateIsForgotten`.
