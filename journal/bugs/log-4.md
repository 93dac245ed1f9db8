# log-4: a peer that dripped its reply held a fetch for 17 minutes

## How it showed

A follower that lacked a batch asked the first peer whose link came up. If that one dripped 64 MiB, neither the other peers nor the authority's own processes were asked until it had finished.

## Cause

`askAround` listed the live peers once, and the siblings were asked only after it had returned.

## Fix

It lists the peers afresh whenever it asks again. The siblings are asked as soon as no peer is left to ask, and again after each 20 timeouts. No deadline was added, so a slow link still works.

## Tests

The two tests in replica/drip_test.go are the first cases. Each printed `it took 17m4.025s`, and now passes.

## Cost

None.

## The attempt to break it

By reading only. A second reader looked for a late reply that overwrites what a sibling has given, and for a dripping peer that keeps a turn among the long fetches. Neither can happen.
