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

## A second attempt

`TestNoAnswerRestsOnNodesWhoseRetirementBecameKnownDuringTheCall` makes 17 kinds of read. Three retired authorities and two Byzantine ones tell the same lie, and so do two retired replicas and one Byzantine one at each ledger.
The handovers become known at the first request, then at the second, and so on to the last. The test also demands that each lie works on a client that never learns of them. Every call ended, and those with one poll were sound.

| what went wrong | what the test saw | fix |
| --- | --- | --- |
| An answer that rests on several polls kept the earlier ones, though the SDK knew of the handover before it made the last request. | `Positions` and `Funding` had a false balance, `CatchUp` a false version, and a page of sides lacked one. | Such a read is made again (`inOneEpoch`). A handle remembers nothing of positions that are read again. |
| A retired node could sit on its call, and its heir was not asked until that ended. | `TestAPollDoesNotWaitForRetiredNodesBeforeItAsksTheirHeirs` waited 20 s. | The poll ends the call. |
| A retired node kept its download. Two could keep an export from the honest nodes, by sending each record just in time. | `TestAnExportStopsListeningToAReplicaThatRetiresDuringItsDownload` took the whole audit log from one. | The download ends at its next record, and the seat is asked again. |

A read is repeated at most once for each handover, and handovers need proof. A new client's first read of positions or sides is made twice if that is when it learns of earlier handovers.

The other calls were judged by reading. `Motions`, `Motion`, `Approve`, `SubmitMandates`, `Reserve`, `SubmitTransactions` and `Refresh` take each answer from one poll.
A draft of the test had `Reserve` too, and failed once. A write asks a spare node, so its answer may be agreed before that request is sent, and the test cannot tell which came first.
Acknowledgements and proofs are checked against the latest roster as they arrive, and `Renew` checks the whole again at its end. `AtRisk` reads the same pages as `Funding`.

What was believed before the SDK knew of a handover is not taken back. That includes a version below which a handle no longer reads. PROMISES.md counts retired keys as Byzantine nodes for such a reader.

## A third attempt

| what went wrong | what the test saw | fix |
| --- | --- | --- |
| A poll looked whether a node had retired, and then gave retired nodes' seats to their heirs. If the handover became known in between, the node's answer was noted as its heir's, and counted to the end. Writes were open to this too. | `TestAnHeirIsNotGivenTheAnswerThatIsBeingNoted` counted the lie. | The poll looks afterwards, and at the node that spoke. |
| `Await` and `ScheduleRepair` end with a refresh, and kept their answers if that brought news of handovers. | `TestAnOperatorsAnswerIsReadAgainAfterAHandoverAmidItsRefresh` took a lapsed motion for enacted, and believed that 1,000 cycles were cut. | They are read again (`inOneEpoch`). |

The failure of the draft with `Reserve` fits a spare request that was sent late, but it also fits the first of these faults, whose window is far shorter. Its output cannot tell them apart.
Writes are now tested by `TestNoWriteIsAnsweredByNodesWhoseRetirementBecameKnownDuringTheCall`. It brings the news as an answer begins, which no spare request can overtake, and it fails if retired nodes are counted.

Proofs were read again, and nothing was found. The test of reads fails for four of them without `inOneEpoch`, and the test of the host's clocks fails without any one of the three comparisons.

## A fourth attempt

It found nothing. By test: both tests of the third attempt's table fail without their fixes, the test of writes fails if retired nodes are counted, and all three passed 30 runs under the race detector.

By reading: a voter's node cannot change while its call is under way, and no node comes back from retirement, so `record` judges the node that spoke. The other callers of `Refresh` use no earlier answer, or look at the epoch or the seat afterwards.
`Await` reads again only once for each handover, and needs five authorities for that, as its refresh did. If the same motion replaces the caller's own key, that read may be refused, as the first one could be. That gives an error and no wrong answer.
