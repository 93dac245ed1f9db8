# outcome-row-cannot-cancel: the listed row of a waiting trade could not cancel it

**Found by.** The review of 0856bba, by reading.

**How it showed.** Its cancellation was refused as `CONFLICT`.

**Cause.** A list of outcomes has a last day that nobody signed, and its CSV lacks `may_hold` and `accept_by`.

**Fix.** `sign --cancel` takes the saved terms for such a row, if they agree with all that it does say. It warns if it cannot read them.

**Cost.** One read.

**Tests.** `TestScripts/outcomes`.
