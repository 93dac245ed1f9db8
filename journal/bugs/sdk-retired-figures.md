# sdk-retired-figures: a retired node's figure still counted after the SDK had learnt of its handover

## How it showed

By reading, and then by tests. A replica answered a poll, and the SDK learnt during that poll that the replica had been replaced. It and one Byzantine replica had named the highest version that there can be.
The SDK believed that, so `CatchUp` would have left the handle waiting for that version in every later read. In the same way the two and a laggard ended an export before a receipt that a quorum had signed. R3 says that a retired key stops counting as soon as the SDK knows.

## Cause

A poll forgets the ballots of retired nodes. But the reads that take a middle figure kept the figures in maps of their own, by seat, where a retired node's stayed until its heir answered.

## Fix

How far a group has come, the overruns of a funding read, the open amounts of mandates, and the pages of a list of sides are now taken from the poll's own ballots. An export drops the lengths of retired nodes, and asks again if too few are left.

## Tests

client: `TestARetiredNodeHasNoSayInHowFarItsGroupHasCome` believed version 18446744073709551615, and `TestARetiredReplicaCannotShortenAnExport` had 1 of 2 audit records. `TestARetiredAuthorityHasNoSayInAnOpenAmount` believed the same figure of a mandate.

## Cost

None.

## The attempt to break it

Nobody else has tried yet.
