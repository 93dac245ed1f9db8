# edge-node-example: the Node.js example made a second trade after midnight, and misread a genesis and two limits

## How it showed

By reading, and all three were true. The same held for `korvane match` after midnight, which [edge-5](edge-5.md) mends.

## Cause

It took the trade date from the clock, left venues out of the network's id, and called `OBLIGATION_LIMIT` and `RETRY_LIMIT` refusals.

## Fix

The date is an argument. The id covers venues. A row that gets one of those limits is sent again. With no answer the example exits with 5.

## Tests

`TestTheNodeExampleKnowsTheIDOfAGenesisWithVenues` fails on the old example. `TestTheNodeExample` runs it with a date, and `vectors.test.mjs` has the limits.

## Cost

None.
