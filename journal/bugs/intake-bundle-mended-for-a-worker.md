# intake-bundle-mended-for-a-worker: an authority with workers saved a bundle that the others called malformed

## How it showed

By reading, and then on real processes. A venue left out two neighbouring trades, with one omission for each where the protocol asks for one for both. An authority that is one process finds such a bundle `MALFORMED`.
One with two workers acknowledged all 14 trades. So three honest authorities could refuse for good the very call that a fourth had saved, against T1 and T12.
A bundle with an omission in the wrong place got `BAD_SIGNATURE` there, in place of `MALFORMED`.

The SDK makes no such bundle, so only a venue with a client of its own could meet this.

## Cause

A council process passes on to each worker only that worker's rows, and so writes the bundle's omissions afresh. It did so even if they made no tree. The new ones always did, and could have the root that the venue had signed.

## Fix

If the omissions make no tree, the worker is given one that fits no tree either. The only other place that writes omissions afresh, for a batch, is reached only by bundles that have passed.

## Tests

`TestAWorkerFindsInABundleWhatItsCouncilProcessFinds` failed for three of its six bundles before the fix. After it, both of the first cases got `MALFORMED` for every row on real processes.

## Cost

A refused bundle's tree is hashed once more for each worker that gets rows of it.

A venue signs its trades, and not the omissions. So whoever has seen such a call can still make a good one of it, as it could of an obligation whose two signatures had changed places.

## The attempt to break it

A second reader found no bundle that still gets two answers, by reading. An omission of no places matches no subtree, and a malformed tree is walked in bounded steps.
A long venue name made the new hash, and the copy for each worker, costly: [intake-long-name-copied-for-each-worker](intake-long-name-copied-for-each-worker.md).

All other calls that are passed on were read beside their handlers. The only other difference is that `trickle` is not passed back from a worker. It is a hint that saves idle work, and the SDK calls the workers directly.
By test, a client with the forwarder's limit of two connections held 6,000 calls at once and still had another answered, so calls that wait at a worker keep out no others.
