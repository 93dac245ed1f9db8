# check-read-out-of-order: the check passed a read that no order of the events allows

## How it showed

An earlier hunt had made single changes to real records, and the check had passed 12 with a changed read. Those records were not kept, so every read of five others was changed by one in its cycle or its total.
A search for a serial order of each account's events and commits then judged what the check had passed.

| of 4,680 changed reads | before | after |
| --- | --- | --- |
| failed by the check | 4,016 | 4,087 |
| passed, and one order explains all reads of the account | 478 | 478 |
| passed, and an order explains that read, but not together with the others | 115 | 115 |
| **passed, though no order explains it** | **71** | **0** |

The search found an order for all 1,170 true reads, so nothing was wrong in a node.

## Cause

A read may lag, so the check took every event from the cycle's cut-off to the read's answer as racing it, and allowed any mix of them. That included a later event without one that had been answered before it was sent.
It also included events that were sent after the ledger had applied the next cycle.

## Fix

The total must be one that the account can have had at one moment, before the answer and before the next commit.

The check still judges each read's total by itself, which leaves the third row. To hold reads against each other takes a search whose cost grows exponentially with the events that race.

## Tests

Two cases in `TestBrokenRecordsFail`, which the check passed before the fix, and two lawful neighbours in `TestGoodRecordsPass`.
Two new runs under random faults, of the shapes `margin` and `messy`, had 2,245 reads and 11,009 events on 12 members. Both pass, and so did 15 of the fault and Byzantine tests that use the check.

## Cost

None that could be measured on those runs. The fix relies on an applied event having reached its ledger before it is answered, which `Council.Answer` ensures for a draw.

## The attempt to break it

A second reader looked for a lawful record that now fails, and found none.

**By test.** Two more runs under random faults, with 30 ms between sites, had 2,994 reads and 10,573 events on 12 members. They were `margin` with seed 71 and `messy` with seed 72, and both passed.
So did 2,800 modelled records of those shapes, from `TestRacesRaiseNoFalseAlarm` with 700 seeds in place of 35.

**By reading.** A read shows a prefix of its ledger's log, however far the replica lags and however long an outage lasts. The moment at which the last of that prefix's events was sent explains the total, since any event that was answered before then is in the prefix.
A ledger moves the totals and its cycle in one step. A draw stays open until the ledger's receipt. Of several tries under one id the check keeps the earliest that was applied, so its window holds the real moment.
Drivers' clocks differ by half a round trip at most, which is less than an event needs to reach a ledger and be heard of again.

**Reads that contradict each other are no bug of the check.** The workload format lets any read lag, and asks only that a reader's cycle never go back, which the check judges. That one reader's totals never go back is promise 16.
PROMISES.md does not claim that for the check. `TestReadsNeverGoBack` and test/independent guard it.
