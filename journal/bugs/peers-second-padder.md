# peers-second-padder: the second of two peers that pad held a fetch twice as long as is promised

## How it showed

In a model, two Byzantine peers that padded their replies held a fetch of history for about 90 s. PROMISES.md allows each 30 s, and says that another peer is asked after 30 timeouts, whatever comes.

## Cause

Each further download of one thing doubles the time that all of them are given, since honest ones may share a thin line. That also doubled the limit of 30 timeouts.

## Fix

The limit is not doubled while all the peers that are being asked may be Byzantine. Once one must be honest, it is doubled as before.

## Tests

pace: `TestTheSecondPeerThatPadsGainsNoMoreThanTheFirst` printed `liar 1 held the fetch for 6s`, where 3 s is allowed for a batch.

## Cost

If two honest authorities each need over 30 timeouts for a reply, a third is asked sooner. In the model of a shared line, at eleven rates from 0.09 to 29 Mbit/s, neither history nor batches came later for it.
The three rebuilds over slow links passed on real processes, and the thinnest took 200 s, against 207 s before. No format changed.

## The attempt to break it

Nothing was found.

By test: without the fix its test fails as is told above. It runs on a fake clock, so it has no race to lose.

By reading: the first padder reaches its limit before the second does, so it cannot cover for the second. One that ends its reply and is asked again has a new download with the same limit, and does not count as two peers.
A ledger has only one Byzantine replica, whose time was never doubled alone. The change can only make another peer be asked sooner, and cancels no reply, so an honest peer on a thin line still finishes.

The limit is still doubled once one of the peers that are being asked must be honest. Liars cannot use that, since the honest peer's reply ends the fetch, and if it has nothing the limit applies again.
If that peer is silent too, two padders can put off the fourth peer for up to 90 timeouts. That takes three faulty authorities, which is more than the budget.
