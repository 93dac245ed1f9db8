# ops-7: a member with 8,200 more positions than the genesis has securities could never read them

## How it showed

Motions listed 8,448 securities, and one member held them all. The SDK called every honest answer false: "it is malformed, or has too many fields".

## Cause

The SDK's limits on a response's fields and bytes were fixed from the network as it stood when the SDK dialled.

## Fix

Both limits are worked out for each response, from the latest configuration version that the client knows. A client that is far behind learns the later version from the refused response's header, and its next try succeeds.

## Tests

`TestTheLimitsOnAResponseGrowWithTheSecurities` fails while either limit is fixed.
`TestAMemberCanReadItsPositionsInSecuritiesThatMotionsHaveListed` is the first case, on real processes. Its first run after the fix failed before it had read any position.
The client's refresh passed its deadline, which was [another bug](protocol-slow-listings.md), and the process then [crashed](sdk-free-object.md), probably by a fault in Go.
With the test's limits unchanged, it has passed in all three runs since that other bug was fixed, in 23 to 31 s.

## Cost

None.

## The attempt to break it

By reading only. Connect's own limit on a response is now 2 GB, so a second reader looked for a buffer that it sizes by a length that the node declares. It has none for such a response, and the body is cut off beneath it. Nothing was found.
