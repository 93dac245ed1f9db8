# edge-outlook-from-a-new-holder: open amounts and overruns were read from a shard that was still catching up

## How it showed

By reading, and then by a test of the shard's answer. No run on real processes is known to have shown it.
While a restarted worker or a standby caught up, its authority's `GetMandates` left out trades that the authority had acknowledged, and did not say that the amounts were incomplete.
If the shard changed hands just after `GetOverruns` had waited for it, that answer could leave out an overrun. Beside two liars, a funding read would then have asked for too little.

## Cause

A new holder answers no member until it has come as far as the last holder may have. An outlook reads the shards by another way, which asked only who the holder was. It took what that one had so far for all that there was.

## Fix

A process says what a shard has saved so far only when it may answer members about that shard. Until then both calls get `NOT_READY`, as a status does. The chunks for netting and for peers are read as before.

## Test

In internal/server/shards, `TestAShardThatIsBehindItsLastHolderDoesNotSayWhatIsSavedSoFar` printed `one that is a block behind answers: got true, want false`. The case was not run on real processes.

## Cost

An authority gives no open amounts while one of its shards catches up. It already gave none while a shard had no live holder. A read of the terms alone, and so a revocation, does not wait. No format changed.

## The attempt to break it

Somebody who did not write the fix found no fault in it.

By reading:

- Only an outlook sets `SoFar`. The collectors never do, and a peer's request has it cleared. So the refusal cannot reach netting, the tally or anything else that settlement waits for. An empty reply does not parse as a chunk, so it is not taken for an empty shard.
- A holder waits only for a height that its authority's log already had, and a worker reports even while the network rests. So no new block is needed to end the refusal.
- `GetOverruns` already passed the same check in each `GetLastBatch`, so it is newly refused only if a shard changes hands during the call. An authority whose shard is far behind still answers after 2 s, with every new trade in doubt.
- Statuses, sides, proofs, feeds and audit logs all pass that check too.

By test:

- The fix's test starts no node and reads no clock. It passed 200 times under the race detector.
- In runs that were not kept as tests, on real processes and in a halt, open amounts were exact and funding was answered, each within 0.6 s. The cases were five authorities after 8 s of quiet, a worker frozen for 3 s at three of those, their council processes restarted, and a worker restarted at three of seven authorities, with and without its disk. The shards were small, so they caught up in moments.
  The first of those runs failed by its own mistake: it expected a shortfall that the member's sales covered.
- One run found an older bug, [edge-open-amounts-without-a-shard](edge-open-amounts-without-a-shard.md). Since that was fixed, an authority whose shard is catching up takes the open amounts from its peers.
