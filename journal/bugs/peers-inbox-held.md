# peers-inbox-held: liars could keep an inbox fetching, for ever, what the log had already taken

## How it showed

It was found by test, in the attempt to break the fix of [sync-thinnest-line](sync-thinnest-line.md). A ledger replica asks for an instruction's items, and no honest authority gives them, as when they have been archived.
Two Byzantine authorities drip replies of no use. An hour after the replica's state machine had taken that instruction, its inbox was still asking.
An inbox fetches for one claim at a time, so that node would fetch no later instruction that is too long to come with its shares. Nothing is lost.

## Cause

The inbox looked whether the items were still needed only between rounds of asking. A round goes on while any reply is moving, and asks again each peer whose call has ended. Two liars can take turns.

## Fix

The fetch of a claim's manifests and chunks is cancelled within 100 ms of their being no longer needed.

By reading, the fetch of a shard's terms has a timeout. A fetch of blobs goes on, but asks the honest peers and the node's own processes again meanwhile.

## Tests

`TestLiarsCannotKeepAnInboxFetchingWhatTheLogHasTaken` printed `the inbox was held for 59m59s`. It runs on a fake clock.

## Cost

One goroutine looks every 100 ms while a fetch is under way. No format changed.

## The attempt to break it

By reading, nothing that is still needed is given up. A claim that is needed again after its fetch was cancelled is queued by the next `pump`, which follows each fetch and also runs every 100 ms.
Chunks that were stored are kept, and a claim is called stored only once all of them are. A failed write that coincides with the cancellation is not reported, but the store then refuses the next one.

The same mistake was in the download of a checkpoint, and a test showed it: [peers-checkpoint-held](peers-checkpoint-held.md).
By reading, the calls for offers and handovers have timeouts, the log cancels its fetches once it has those blocks, and the fetch of a checkpoint's history ends when that is outdated.
