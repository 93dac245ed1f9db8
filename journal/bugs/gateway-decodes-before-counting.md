# gateway-decodes-before-counting: eight calls of 4 KB took a gateway to 3.5 GB

## How it showed

The review of 0856bba found it. Each call had a million empty sides, in gzip.

## Cause

The gateway counted a request's bytes, and four bytes decode to about 400. It counted instructions only once all were decoded.

## Fix

Its codecs count instructions first, with the code that nodes use, and take room for them: 100,000 for all calls, beyond 16 in each. The same eight calls now peak at 107 MB. `POST /iso20022` takes room for its bytes like any other call.

## Tests

`TestInstructionsAreCountedBeforeTheyAreDecoded`. `TestNoRequestHasAnotherList` fails if a request gains a list that is not counted.
