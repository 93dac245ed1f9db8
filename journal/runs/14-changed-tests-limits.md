# Tests that were changed with the limits of version 2

| test | change | why it is as strict |
| --- | --- | --- |
| council: `TestAMemberHasOnlySoManyDatedObligationsOpen`, `TestNewRulesForDatesLeaveSavedObligationsAlone`, `TestAVenueCannotFillEveryMembersDatedLimit`, and three of the dated total; audit: both in `dates_test.go`; office: two of funding | They run at version 1. | Only that version rejects as `DATED_LIMIT`. intake's `room_test.go` has version 2's push-back. |
| intake: `TestALeagueTakesOnlyTheCommonHalfOfACycle` | It runs at both versions. | Version 1 is as before. Version 2 has a smaller portion. |
| council: the test of mandates behind a halt or an absent ledger | It runs at both versions. | Version 1 is as before. In version 2 the trades must settle. |
| council: `TestAnOutlookForetellsWhatTheLimitsReject` | It runs at both versions. | Version 1 is as before. Version 2 may doubt a trade behind a cycle that waits, and must still miss none. |
| sim: the model of mandates | It judges a second time, by the lowest limits. | It still predicts every outcome exactly. |
| independent: the league of the run of days | It expects push-back, and fills each shard. | The limit must still be met exactly, and nothing acknowledged may be rejected. |
| council: `TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured` | It covers only undated obligations, and is renamed. | **It is weaker.** The dated half of its claim [no longer holds](../68-limits-for-the-real-market.md#what-it-costs). |
| protocol's vectors, the cast, and hostile's test of every total | They state the former limits. | They are unchanged in effect. |
| layout: `TestNoMetricHasALabelForAMember` | It lists the label `total`. | Its values are the names of three rules. |
| faults: `TestManyDaysWithEveryFeature` | It failed when a mandate's pace put off a trade after missed cycles. It now allows that, only where the rule does. | Every other trade must be acknowledged, and the books are as exact. |

## The second reader's verdict

- **Many days:** the old test was wrong to expect every first answer to be an acknowledgement, since pushing back is the rule. But its replacement dropped the trade, and so was weaker.
  The venue now sends it again in the next cycle, where it must be acknowledged under the same rule and end as the books say.
- **Two members' book:** weaker. The whole claim is back, as the test of [an open bug](../bugs/dated-pair-delays-finality.md).
- **The league, the model of mandates, and the tests at version 1:** as strict for what they cover. Hostile's test of every total now covers version 1 alone, and so does not hold version 2's defaults to 8 GB.
- **The judge's limit of a venue** was changed by this reader, and needs another. In seed 5004551 the closed cycle went from 1 to 4, and a shard then saved 26 under a limit of 20, as the rule allows.
  The judge now adds a limit for each cycle that nobody saw open, and takes back what was drawn or has lapsed.

## A third reader's verdict

- **The judge's limit of a venue:** right, and as strict as before in version 1 and wherever every cut was seen. After missed cycles it is laxer than the documents.
  It counts a cut that nobody saw as missed, has neither the cap of 288 nor the common total, and never demands that the room is given.
- **The count for each venue in `catchup.go`:** it agrees with the judge, and is in the snapshot. PROTOCOL.md at 890c7bc3 still spoke of one busiest holder.
- **The judge's `putOff`:** it does ignore the pace. That can raise a false alarm after a minute's outage, but hides nothing, so it stays. It was always weak, since it counts all that a venue has ever sent.
- **Many days, with the trade sent again:** as strict as the rule. A party's first trade in a shard's cycle must be acknowledged, so none starves. It allows the pace, and does not demand it.
- **The judge's doubts and pages of exceptions** were [changed by this reader](independent-check-real-market.md).

## A fourth reader's verdict

This is by reading the judge at cb1f635c against the promises, the schema and the service. No record was judged again. In both cases the judge was wrong, and not the service.

- **Doubts (B3): right.** `GetOverruns` tells of what a mandate "may reject", and by V2 a trade behind an uncommitted cycle is undecided. B3 promises that a deposit is enough, and a doubt only raises it.
  Hiding an overrun, version 1, and the cycle after the last commit are judged as before. Behind a cycle that waits, the judge takes the most that can have been open, so a needless doubt near a limit would pass.
  The schema's comment on `mandate_cycle` should say "may be over".
- **Pages of exceptions (B2): right.** The schema speaks of a cycle's several pages. Each must still hold exactly what lies between its cursors, with the exact count.
  The judge is stricter than the schema, since it refuses a page that stops within 64 first cycles, or inside one. Its check of a second page has never run, and has no test of its own.
