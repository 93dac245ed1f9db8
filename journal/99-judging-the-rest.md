# Judging recoveries, vetoes, gateways and queues

## The problem

Most new bugs were where [the independent check was blind](bugs/judge-blind-to-version-2.md). A new rule can also raise false alarms, and one such alarm fails a whole run of CI.

## Recoveries

The record used to end when a group was lost, and a few calls of the SDK looked at what came after.

| option | result |
| --- | --- |
| Teach the checker's own client the recovery's handover, let the members insist, and apply every rule to the whole record | Chosen where there is no gap. No rule needed an exception. The checker had to cast the ballots itself, and to ask a ledger for the council's handover. |
| A few rules of its own: verdicts and outcomes stand, and a loss is stated | Chosen for every recovery. They are all that is left after a gap, or when the operators' agenda would race the recovery's motions. |
| Send the lost payments again, and judge the final books | Not built. The load empties accounts at random, so a lost payment may never be affordable again. |

## Vetoes

All the rows of one trade are in one shard, so the numbers of their batches give their exact order, where times would give only bounds.
The model in `internal/lab/sim` and the judge's rules were both overtaken within minutes by a change to holds on arrival. The judge failed at once on the new code, and both were then written again from the new text.

## Queues

A full model of queues would repeat the council and the audit. The judge has consequences instead. Of two trades between the same parties, the older and smaller gets room first: one short run applied that 26 times.
At dusk every trade fills its mandate, so each cycle must settle exactly one.

In `internal/lab/sim`, taking away the excuse for queues failed three kinds of run. All were true to the rules: a queue behind dated trades lasts for days, what awaits it is spared as long, and credit spares venues' trades.
So a run now goes on for as long as its queues or their credit shrink every ten cycles, and only what waits behind dated trades may be left.

## False alarms

| run | cause |
| --- | --- |
| 3 of 12 seeds of dusk | A held cut had begun to disturb the cycle whose time it is. |
| seed 7710089, of dusk | The claim that a held cut makes also covers that cut's own cycle. |
| seed 7720016, a lost ledger | A version that the recovered ledger gave was taken for one from before the loss. |
| a seed with five times the load | Packets that were queued on a thin line kept a ledger away for over 2 s after the line was mended. The judge is unchanged. |
| `TestShortRun` | A new doctor made an answer with cycle 0, on which the judge panicked. |
| `TestShortRun` | Lent room had begun to count against a mandate. The judge left out a trade that had it, and that a revocation then rejected. |

## Second readings

Each bug was planted by somebody who had not changed the test.

| test | planted | result |
| --- | --- | --- |
| the judge's rule of b7b4bbce | an abort for lateness after one for a shortfall or a deposit, or twice | caught, and kept as `TestAnAbortForLatenessMustBeginTheAttempts` |
| `TestALedgerAtItsLimitDoesNotTellWhetherAnAccountWasEmptied` | a sharp limit; a margin without the salt; one in steps of four | all caught |
| `TestACyclesSharesDoNotTellWhatAMemberHolds` | a tight bound in large cycles | caught |
| `TestNoStatusIsGivenBetweenACommitAndItsOutcomes` | `GetStatus` does not wait | caught |
| `TestAPaymentIsPutOffUnlessTheNextReceiptCanNameIt` | a burn needs no room | caught |
| `TestANodeIsNotReadyWithoutItsArchivedHistory` | no day is ever missing | caught |
| `TestAnOutageCostsNoTradeAndPassesNoMandate` | no wait for funding | caught |
| `TestTheEndOfHundredsOfMillionsFitsTheHost` | the archive never overflows to disk | caught |

These were only read. `TestCyclesSettleWhileEveryHolderOfABatchIsStopped` now stops five honest holders, and has no forged signatures. `TestTheFullestBookOfTheDefaultRulesFitsItsHost` weighs the spill again.
`TestWhatAStolenVenueKeyCanDo` lets only a queued trade be listed again, and the gateway's model no longer excuses a word that the firm's own later one overtook.
`TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured` and `TestATimelineOutlastsARestart` are still weaker, as their hunts say.

A later reading, also without planted bugs, took the rest of those hunts' rows.

| test | finding |
| --- | --- |
| the coup, and the gateway's stub | Both are as strict as at 0856bba again. |
| the many days | The model works out version 3's queues itself. It believes `Disturbed` only of a cycle that passes singly, which a busy host may disturb. It still has no queues of version 2. |
| the council's outlook | Version 2 has the old check. Version 3 excuses a doubt only in a cycle that was cut before the previous commit, as promise B3 allows. |
| `archiveSomeDays` | It cancels only queued trades without dates, and asserts the same. |
| `TestATimelineOutlastsARestart` | It asks more of the cycle that it checks, but still does not bound how soon after a start that comes. Any bound would fail on a busy host. |
| `TestTimersThatAreDueTogether` | `TestSimulatedSeeds` does run it, and now fails if it prints nothing. |
