# edge-open-amounts-without-a-shard: open amounts could not be read while three authorities each lacked a shard

## How it showed

On real processes, one worker was killed at each of three authorities, so that one shard kept five holders and the other six. A member's read of its mandate got `NOT_READY` from those three until it gave up, after 15 s.
A funding read and a revocation were answered. Promise 21 says that the service goes on, and V7 that the open amounts can be read. Nothing was lost, and no answer was wrong.

## Cause

The SDK needs five answers to `GetMandates`. An authority counted the open amounts from all of its own shards, and only four authorities had them all.

## Fix

An authority that lacks a shard takes it from its peers, on the hash of three, as netting does. Their shards are at different heights, so it asks for what was saved up to the end of its own log (`ChunkRequest.UpTo`).
A holder answers only once it has come so far, and leaves out all that is later, so honest answers are equal. The authority's own log says which cycles to ask for.
Two liars cannot make three hashes, and they do not choose the height. The count therefore includes all that the authority has acknowledged, and the SDK's rule is as it was.

The other reads that need five answers were checked. Statuses, sides, `GetLastBatch` and exports ask the holders of one shard, and a proof needs only its obligation's shard. Ballots, motions, amendments and reservations need no shard.
`GetOverruns` is answered without a shard, with every new trade in doubt: see [edge-funding-doubt-untold](edge-funding-doubt-untold.md).

## Tests

In test/office, `TestOpenAmountsAreReadWhileThreeAuthoritiesEachLackAWorker` printed `the open amounts were not read`. It now also has trades in both shards over several cycles, and one that is over the mandate, and demands the exact sum.
It then reads statuses, proofs and sides. In intake, `TestWhatWasSavedUpToAHeightIsTheSameWheneverItIsTaken` takes the same chunks before and after further blocks and cuts.
`TestAShardThatIsBehindItsLastHolderDoesNotSayWhatIsSavedSoFar` has a holder that is below the height.

## Cost

A request on `TopicTerms` has one more number, so nodes of earlier builds cannot ask those of this one for chunks. No signed bytes or stored formats change.
Without a shard, a count takes two round trips to the peers for each cycle that has no commit, two cycles at a time. So the first is slow late in a long halt: by arithmetic, 9 s after a day at 30 ms between sites.

## Cures that were weighed

Answers could give a figure for each shard. But a trade counts only if it was within both parties' mandates, and that follows from the older trades of all shards. So an authority that lacks one shard has no true figure for any.

## The attempt to break it

This was by reading, and found no wrong answer. Two liars choose neither the height nor the cycles, and a chunk needs an honest hash. Holders on either side of a cut give the same bytes, since the cancellations and the end are left out.

A hostile member can keep an authority counting, but all callers share one count, and counts run for a fifth of the time. Without a shard, each chunk costs six peers an encoding and a hash, two chunks at a time, on the cores that peers may keep busy.
In a long halt such a member could hold up the others: see [edge-open-amounts-in-a-long-halt](edge-open-amounts-in-a-long-halt.md).

## A second attempt

By test: in test/byzantine, `TestOpenAmountsAreNotCountedFromAWrongShare` leaves a shard three honest holders and two liars, in a halt, and asks an authority without a worker after each of 12 trades.
Each count was the last sum or the one before. With two hashes planted in the place of three, it printed `after 2 trades of 100 the victim has counted 0`.

By reading:

- **A stale answer.** The height is taken after the call has come, so the count is no older than the authority's own log. An old reply cannot be replayed, since each needs an honest peer's hash for this request.
- **A hostile peer's request** with `UpTo` reads no more than one without it could, and on the same cores. A liar who gives no chunk costs one turn of 100 ms, and is then asked last.
- **A hostile member** can keep counts running for a fifth of the time, with two calls at each peer.
- **In a long halt** an authority without a shard would have answered only some calls after a day, and none after two. That is the bug that is named above.
