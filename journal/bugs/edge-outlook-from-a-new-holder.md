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

Nobody else had tried when this was written.
