# known-inventory-notices: notices in the clear paced handovers and dismissed nodes

## How it showed

It was found by reading, and then shown. Whatever answered at a seat's address was believed about that seat's log. The test of a retired node even dismissed it on the word of two listeners with random keys.
Somebody on the path could so send an outgoing validator away early, or have a handover signed before its group could bear it.

## Cause

A notice was not signed. Its handovers prove themselves, but the epoch of its log does not.

## Fix

An enquiry carries a random challenge, and the answer is signed over it, the genesis and the notice with the node's link key. The epoch counts only if that key is the seat's in the latest roster.
Byzantine holders still count towards the quorum that a handover waits for. To ask for more would let them hold it up for ever by silence.

## Tests

`TestOnlyASeatsHolderIsBelievedAboutItsLog` fails without the check of the key: "on the word of a stranger at its address, the log is taken to be in epoch 1". `TestANoticeCannotBeChangedOrReplayedOnItsWay` covers the signature.
The two peers of `TestARetiredNodeDoesNotStopOnOnePeersWord` now have their seats' keys.

## Cost

One signature for each enquiry, within its turn at the port. The enquiry and its answer changed on the wire. Nothing that is stored or that members verify changed.

## The attempt to break it

The independent check found a bug that the fix had brought. `Enquire` dropped a whole notice if its connection then ended in a reset, as one through a relay does, so a retired node never stopped.
The signature alone now says whether the body is whole, and `TestANoticeCannotBeChangedOrReplayedOnItsWay` covers both cases.

By reading, a second reader tried a replayed answer, one that is relayed from another seat, and one by a retired key, and none counts. By test, the reader found that no notice was heard from a distant seat, before this fix as after it: [peers-distant-notices](peers-distant-notices.md).
