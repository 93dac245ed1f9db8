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

## The attempt to break it

A second reader ran `TestTheNodeExample`, which does drive `settle.mjs` against real nodes and so against their strict JSON, and then tried other amounts. The example signed `0x10` as 16 and an empty text as 0,
and for `010` it kept sending what the API calls malformed. It now takes decimal digits alone, and drops zeros in front. `TestTheNodeExampleSignsOnlyDecimalAmounts` failed before that.
