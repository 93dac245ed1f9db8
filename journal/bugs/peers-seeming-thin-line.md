# peers-seeming-thin-line: after one stalled reply, a liar could hold a fetch for five minutes

## How it showed

A reviewer of [known-5](known-5.md) saw it by reading. In a test, two liars and one honest peer each took 4 s over a reply. A liar that was then asked first, and dripped, held the fetch for 4 min 56 s.
docs/PROMISES.md says 0.9 s for a full batch. A node whose cycle needed that batch was late by as much.

## Cause

One honest reply that stalled was taken as proof of a thin line, once the liars had crawled too. Every timeout was then long, so no other peer was asked who could show that the line was fast.
The same happened on a line that had really been thin, and was fast again.

## Fix

- A reply's longest wait no longer counts as a sign of a thin line. The line is taken to be no thinner than the other chunks of an honest peer's reply must have shown. A reply that waits behind cancelled ones still shows the true rate.
- While all the peers that have been asked may be Byzantine, the longer timeouts hold only if a long reply was found good in the minute before, and only for three times what the line needed for 2 MiB.
  Otherwise further peers are asked at the usual timeouts, without giving up the first, until one of them must be honest. From there on the longer timeouts hold as before, so the rest are not asked.

## Tests

- `TestOneStalledReplyDoesNotLetALiarHoldAFetchForLong` is the first case, with stalls at other places too. It printed `the liar held the fetch for 4m56s`.
- `TestALiarCannotHideBehindALineThatWasThin` printed `the liar held the fetch for 4m44s`.
- `TestALineThatWasThinIsTriedWithNoMorePeersThanIncludeAnHonestOne` and `TestALineIsKnownToBeThinThoughRepliesWaitAndALiarSendsInBursts` guard against the return of known-5.
- On real processes, `TestAWipedNodeIsRebuiltOverAVeryThinLink` took 188 s and received 35 MB, against 208 s and 39 MB before. That is one run.
  In the models with buffers, five runs at 0.2 Mbit/s took up to 1.71 times what the line needs, against 1.68 in three runs before.

## Cost

On a thin line, a fetch that begins a minute after the last long reply may come three times over for an authority, and twice for a ledger replica. So may one that takes more than three times what the line needs for 2 MiB. No format changed.

In the minute after a long reply over a line that was really thin, a liar could still be three times as slow as that line was for 2 MiB, which is 48 s at 1 Mbit/s. That is [peers-liar-behind-cancelled-reply](peers-liar-behind-cancelled-reply.md), whose fix has replaced this allowance.

## Cures that failed

- Leaving out the longest wait, alone, let a liar hold a fetch for 3 min 44 s on a line that had been thin a minute before.
- Always asking at the usual timeouts until one peer must be honest took three times what the line needs, in the models at 0.2 Mbit/s. A node would then fall behind on a link that is twice as fast as the log grows.
- Remembering a thin line for one minute, and not five, brought known-5 back. At 0.2 Mbit/s neither model had ended after ten times what the line needs.

## The attempt to break it

By test, a liar that sent nothing held the fetch of a batch for 16.8 s on a line of 1 Mbit/s that was idle. A sentence had been added under "Not promised" in PROMISES.md that excused this, and it has been taken out.
By reading, liars still cannot make a line seem thin without an honest peer, and one stall of that peer is no longer enough. The tests run on a fake clock.

A further reader tried the form that replaced that allowance, in the model with send buffers. Below about 0.17 Mbit/s, the replies of three peers did not fit into the five minutes for which they counted.
The line was then forgotten to be thin again and again, and sixty replies took 5.1 times what it needs. A thin line is now remembered for longer, under [sync-thinnest-line](sync-thinnest-line.md), but one so thin still fails for the cause that is open there.
By reading, a liar can renew the wait behind cancelled replies only through a reply that is found good, and no hold was found beyond the one that is still open.
