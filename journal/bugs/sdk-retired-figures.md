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

Every place that combines several nodes' answers was read again. Five more had the mistake. Each was shown by a test in client, and is fixed.

| where the handover became known | what the test saw | fix |
| --- | --- | --- |
| While the last two authorities were asked for open amounts. With fewer than five figures left, the SDK fell back on the first five, the retired one among them. | `TestOpenAmountsAreReadAgainAfterAHandoverAmidTheLastFigures` saw 0, where every honest authority had 100 or more. | The page is read again. |
| While an export's head was being signed. | `TestAnExportTurnsFromAReplicaThatRetiresWhileItsHeadIsSigned` had 1 of 2 audit records. | The length is chosen again. |
| After an export had ranked the nodes. What they send is checked, but the heir was never asked. | The same test saw the retired replica asked for the audit log. | Each download goes to the seat's present holder. |
| During the refresh that confirms a refusal, such as that a member is unknown. The SDK may have had the amendment already. | `TestARetiredAuthorityHasNoSayInARefusalThatAwaitsARefresh` believed `UNKNOWN_MEMBER`. | The poll starts again. |
| Just as a poll looked up a shard's holder. The heir then took over its predecessor's ballots. | `TestAnHeirIsNotTakenToHaveSaidWhatItsPredecessorSaid` counted the lie. | The seat changes hands only where its ballots are dropped. |

Each costs at most one more round of calls for each handover.

One cure failed. To leave out the retired authority's open amount and take the third highest of the rest is wrong, by reading: of four figures, two may be lies.

These were found sound by reading: the two replicas that agree on positions, signatures that are gathered one by one, the watch's reports and refusals, and all other polls. `korvane status` and `korvane may-destroy` look again if the epoch has changed.
The console combines nothing beyond that report. A row or a page that was agreed before the SDK knew of a handover stays agreed, even if the call goes on for other rows, just as if it had been a call of its own.
The three earlier tests fail when the checks for retired nodes are taken out.
