# judge-blind-to-version-2: the independent check does not judge every promise

Partly fixed. Listed in the review of 0856bba.

A second reader found the judge laxer than the documents. The review of 761de822 wrote these rules from them.

| it did this | it now does this |
| --- | --- |
| believed `disturbed` | holds it against the faults that were dealt, both ways, in a simulation |
| allowed any number of aborts for an outage or a mandate | wants a cause for each |
| had no lower bound on a wait | wants a cause for each rejection of what may wait, and in a simulation measures the time to fund |
| ignored a new key, or a revocation after the cut-off | wants the queue rejected, and holds statuses to that by their points |
| let any queue excuse any extra try | follows which accounts await one, allows only those to be spared, and demands it while there is credit |
| took any row that could be refused for a straggler | wants the refusal to have ended |
| let every late cycle hand on a venue's room | counts only overdue and missed ones, up to 288 |
| never met turns, weights or `LAST_DAY_OVER` | works out every turn, in the scene of dusk |

The doctor "a trade over the face limit settles" was missed now and then. The load revokes that trade's mandate, and then gives one without a face limit.
When commits were slow, the judge thought that the new mandate could have given the trade room. But a revocation ends a wait.

Tests: `TestTheJudgeNoticesEachWrongInAStoryOfAnOutage`, `TestNoMandateAfterARevocationGivesRoomToWhatWaited`, and the doctors of dusk in `TestSimulatedSeeds`.

## Gateways, recoveries, vetoes, queues and weights

[These rules](../99-judging-the-rest.md) came later. A doctor alters a true record, in every run of the tests. A bug in the product was planted once, by an overlay.

| subject | doctors | a bug in the product |
| --- | --- | --- |
| provisos | 5, in `TestShortRun` | Vetoes are ignored: the one seed that was tried failed. |
| a gateway's sides, trades, holds, cancellations, mandates and margins | 4, in `TestClerks` | none |
| a recovery | 4, in two seeds of `TestSimulatedSeeds` | none |
| the order of a queue, and its room | 4, in stories | The newest goes first: two of three seeds of dusk failed. |
| weights in the total of dated trades | none | No weight counts for more than 4: all three seeds with a league failed. |

`internal/lab/sim` has a model of provisos too. Its runs end only when every queue has drained, or waits behind dated trades.

## Three excuses that were too wide

A second reader found them in [the ninth hunt](../runs/ninth-hunt.md). Nine planted errors passed the old rules, and fail the new.

| it did this | it now does this |
| --- | --- |
| excused a queued trade if its venue had any queue, or a party had any trade that got in with credit | wants one of that trade's own parties to have had the queue. The new trade must fit without such trades, and they must be enough to take one of its parties over |
| excused it if a party had any trade of a later cycle | holds those to the same two sums |
| allowed an abort for an outage if the next cycle, or the day's last, was disturbed | allows neither, since a claim that covers a later cycle before this commit covers this one too. A second abort needs a venue's trade in the cycle |

The sums leave out the cycle's own earlier trades from what must fit, since no answer says which of them would have fitted.

Tests: `TestWithoutCreditOnlyWhatTheOutageHasDisplacedIsQueued`, `TestOnlyAQueueOfItsOwnPartiesSheltersATrade`, and three cases of `TestTheJudgeNoticesEachWrongInAStoryOfAnOutage`.

`TestClerks` now also repeats a transfer and a side at a gateway whose folder is an older copy, and buys by a sese.023 that a dying gateway has had first. Each has a doctor.

## What remains

- Of the gateway it does not judge the page, a seller's sese.023, or holds and mandates after a restore. test/watch has cases of those.
- After a recovery with a gap, it does not send lost payments again.
- On real processes it still believes `disturbed`, since a busy host stalls nodes that have no fault.
- What a queue spares, an abort for a mandate, and a status after a revocation are judged only in a simulation.
- It excuses an outage that begins in a new network's first two seconds.
- It does not judge the order of queued trades that are dated or stand by, the common total of what is handed on, venues' turns and vetoes, or weights for sides and missed cycles.
