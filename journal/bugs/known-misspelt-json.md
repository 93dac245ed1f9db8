# known-misspelt-json: a misspelt JSON field was ignored, which dropped a read's guard

## How it showed

It had only been read. A request with `minVersoin` was answered as if it had no minimum, and a misspelt enum was taken for its zero value.

## Cause

Connect's JSON codec discards unknown names by default.

## Fix

The API refuses such a request as `MALFORMED`. Unknown fields in binary requests are still passed over, since generated code writes those by number.

## Tests

`TestAMisspeltNameInJSONIsRefused` printed `{"minVersoin": "7"} is taken for {}` before the fix.

## Cost

A JSON client may send only the fields that the node's schema has.

## The attempt to break it

A second reader sent a misspelt name to a running node as `application/json`, with and without a charset, and by GET. Each was refused. The Node.js example still settles its trade. Nothing was found.
