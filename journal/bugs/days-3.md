# days-3: one question about an unreachable day blocked today's statuses

## How it showed

With the archive folders away, one member asked once for an old page of its feed. After that no member could read the status of a trade that had just settled.

## Cause

`Records.Get` cannot fail, so the read waited for ever, and it held the process's one turn for fetching outcomes. Reads of feeds, proofs and statements likewise held cores that all members share.

## Fix

Whoever reads for a member or a peer now uses `replica.AtHand` or `replica.Recall`. Both cut the whole read short rather than return a record as missing. Outcomes, the indexing of feeds, proofs of rows and statements are first tried at hand, in their usual turn. If they need an archived day they give that up, and take a turn that only such reads wait for. Each wait for the archive ends after 5 s (10 s for a statement, a minute for an export), and the member gets `NOT_READY` with a sentence that says why. A state machine's own reads wait as before, and do not queue behind readers.

## Tests

- shards: `TestAQuestionAboutAnArchivedCycleHoldsUpNoOther`. replica: `TestARecordThatIsOutOfReachIsNeverCalledMissing`.
- The first case, `TestTodaysStatusesNeedNoArchiveFolder` in test/faults, printed `after another member's question about the past, the status of a trade that has just settled cannot be read`. It now passes, and also checks the error.

The tests as they now stand were first seen to fail later, with the fix undone by hand: `AtHand` and `Recall` read as a state machine does, and a fetch of outcomes kept its one turn.
The test in shards deadlocked, and the one in replica waited in `Records.Get` until it was stopped after 20 s. The one in test/faults ended at its check of the error, before it asked for the status:
`a page that is out of reach is answered with <nil>, and the error deadline_exceeded`.

## Cost

A read of an archived day may now fail under load where it would have waited, and must be repeated. Archived batches and statements each get one core of a process. A worker's query to its council process has one more field.

## The attempt to break it

A second reader followed, by reading, the callers of `History` and `Records` in the servers, and the cores and turns that a read which is cut short must give back. None was left held. A statement of today still needed the archive folder where cycles are long, which a test showed: [days-long-cycles](days-long-cycles.md).

Another reader looked, by reading, for a read that is cut short and leaves a half-made index, a cached empty list, or a statement with records missing. An index is discarded or resumed at a whole batch, and the others return the error.
