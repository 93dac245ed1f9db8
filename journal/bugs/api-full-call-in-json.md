# api-full-call-in-json: a full call in JSON was refused if it spelt out every field

## How it showed

By reading, and then on real processes. A `Submit` of 4,096 good rows in 1.7 MB of JSON got `TOO_LARGE`, though a call may have 4,096 rows and 4 MiB.
Its encoder wrote every field, even those that were zero, as many do.

## Cause

The codec counts a request's values before it decodes them, and allowed 24 for each row. An obligation has had 25 since a request to cancel got its `first_cycle`.

## Fix

The number comes from the schema. No other request can reach either count within its own limits: their rows have at most eight fields, and only a ledger transaction has anything nested.

## Tests

`TestAFullCallInJSONMaySpellOutEveryField` printed `4096 rows count as 4267 parts, and a request may have 4112` before the fix. After it, the first case had all its rows acknowledged.

## Cost

A request in JSON may have 4% more values before it is refused undecoded.

## The attempt to break it

A second reader listed every list in every request from the schema. The largest good `PlaceOrders` counts as 4,099 parts of the 4,112, by test, and no other request comes near either count. The 4% cost nothing that matters.
The count for binary requests missed a packed list, which was far worse: [api-list-of-numbers-in-pieces](api-list-of-numbers-in-pieces.md).
