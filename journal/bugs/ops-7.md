# ops-7: a member with 8,200 more positions than the genesis has securities could never read them

## How it showed

Motions listed 8,448 securities, and one member held them all. The SDK called every honest answer false: "it is malformed, or has too many fields".

## Cause

The SDK's limits on a response's fields and bytes were fixed from the network as it stood when the SDK dialled.

## Fix

Both limits are worked out for each response, from the latest configuration version that the client knows. A client that is far behind learns the later version from the refused response's header, and its next try succeeds.

## Tests

`TestTheLimitsOnAResponseGrowWithTheSecurities` fails while either limit is fixed. The first case lists 8,448 securities by motions on real processes. That takes minutes,
so it is not kept as a test. Its one recorded run since the fix failed: a call to the authorities passed its deadline, and the test's process then
died of "found pointer to free object". The cause of neither has been found.

## Cost

None.

## The attempt to break it

By reading only. Connect's own limit on a response is now 2 GB, so a second reader looked for a buffer that it sizes by a length that the node declares. It has none for such a response, and the body is cut off beneath it. Nothing was found.
