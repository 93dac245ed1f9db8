# refused-trade-saved-unasked: a refused trade settled, though nobody sent it again

**Found by.** The seventh hunt. It arose by itself in each of three runs with faults.

**How it showed.** The authority that a venue asked first was cut off. Three others refused the trade as `NO_MANDATE`. The member gave a mandate, the link came back, and the first copy was ordered and settled.

**Cause.** A batch goes on to the log even if its callers have gone, and was judged only by what held when it got there.

**Fix.** In version 3 a batch names the open cycle and the count of mandates as of its first rows. A shard puts off, as `NOT_READY`, a row that needs a later mandate, reinstatement, listing or day. A caller who still waits sends it again.

Two other cures were passed over. To call the row unanswered while any copy is would let one silent authority keep every refusal from being told. To drop a batch whose callers have gone would let members fill an honest authority's quota of unordered batches.

**What is left.** A copy that is held up before an authority has read it counts as new. So does one that was refused for the sender's own earlier rows, as with `SIDE_EXISTS`. Those refusals are still called provisional, and a cancellation, a withdrawal or a [veto](../89-vetoes-and-repeats.md) makes them final. The last two need only one signer.
No more is possible: a copy that a line or a Byzantine authority holds up has the same bytes as a retry, which must be taken.

**Cost.** A few bytes in each batch, a comparison for each new row, and a record in each shard for each mandate. A row that is sent just after such a change, to an authority that lags, takes a second try.

**Tests.** `TestACopyThatWasHeldUpIsNotSavedOnceItsRefusalHasEnded`, and `TestAChangeThatARowDoesNotNeedDoesNotPutItOff`.
