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
