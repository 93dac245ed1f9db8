# peers-seeming-thin-line: after one stalled reply, a liar can hold a fetch for five minutes

This bug is open.

## How it showed

A reviewer of [known-5](known-5.md) saw it by reading. In a test, two liars and one honest peer each take 4 s over a reply. A liar that is then asked first, and drips, holds the fetch for 4 min 56 s.
docs/PROMISES.md says 0.9 s for a full batch. A node whose cycle needs that batch is late by as much.

Nothing is lost and no answer is wrong. The delay ends after five minutes at most, or with the next quick reply of three chunks. It does not begin if another peer's last such reply was quick, and came in the last five minutes.

## Cause

One honest reply that crawls is taken as proof of a thin line, once the liars have crawled too. Every timeout is then long, so no other peer is asked who could show that the line is fast again.

## Fix

None yet. These cures were weighed by reading, and none was built.

- Waiting for one more peer to crawl. A ledger replica has three peers, so one that is silent would keep a thin line from ever being known.
- Not counting a reply that has one long gap. On a thin line that is just how a reply looks when it waits behind cancelled ones.
- Asking a second peer now and then, at the usual timeout. This looks right, but such copies are what kept a node from being rebuilt in known-5.
  A cure for that bug passed the models and failed on real processes, so this one needs runs over a real thin link.

## Tests

`TestOneStalledReplyDoesNotLetALiarHoldAFetchForLong` is expected to fail. It also complains if the delay passes five minutes.

## Cost

None.
