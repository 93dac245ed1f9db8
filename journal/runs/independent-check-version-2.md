# The independent check of version 2

Somebody who wrote none of the service brought [the list of promises](../../test/independent/COVERAGE.md) up to date, and ran [the check](../../test/independent/README.md) on real processes.
Every seed was new, and every run is listed. The host was busy, with a load average of 100 to 390 on 32 cores, so no time here is a measurement.

The list had no rows for L1 to L3, advice, untidy files, founding, going back to the last release, or what `status` does not know. It also said "no" of a dozen rows that the clerks,
the days, the liars and the disks judge. Only the simulation could switch the protocol version, so the check gained `-switch`. That changes no rule of the judge.
[The second reading](13-changed-tests.md#with-the-simulation-of-whole-nodes) of the check's own changes is kept with the others.

## Before the last fixes

Markets had 100 obligations a second, cycles of 2 s and four cores, unless the row says otherwise. "b38a0eaf, early" is that commit's change on top of 8d289ebe.

| commit | run | seed | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 59962e3e | market, basic faults | 4101 | 8 | 13,772 | 60, 31, 3 | No promise was broken. |
| 59962e3e | clerks, basic faults | 4102 | 8 | not counted | | No promise was broken. |
| b38a0eaf, early | market, basic faults, `-switch` | 4103 | 8 | 10,487 | 49, 25, 3 | No promise was broken. Cycle 29 was the first of version 2. |
| b38a0eaf, early | 18 days | 4105 | 9 | not counted | | No promise was broken. |
| 5af82698 | simulated seeds | 12 to 16 | | not counted | | No promise was broken. |
| 5af82698 | market, liars, `-switch` | 4106 | 7 | 20,938 | 93, 43, 0 | No promise was broken. |
| 5af82698 | market, all faults, `-switch`; 200 a second, cycles of 1 s, eight cores | 4107 | 23 | 56,093 | 282, 84, 3 | **Promise 14 was broken, once.** See below. |
| 5af82698 | market, failing disks | 4108 | 6 | 10,201 | 46, 23, 0 | No promise was broken. |

**A quota was renewed with neither a commit nor a halt** (seed 4107). PROTOCOL.md said that a spent quota of transfers lasts until the ledger's next commit, or in a halt its next balance check.
With the council cut off, ReserveLedger took 64 of one member's transfers, weighing 65,984, and then stopped. After the partition it took 14 more, while cycle 63 was still in its four attempts.
The ledger renews quotas at any second balance check without a commit, so an outage does what a halt does. The same lines are in 49ec826. The service's code was read to find this.
Nothing was lost, and each of those transfers was truly refused for a shortfall. The judge was not changed, and the seed was not played again. It is [an open bug](../bugs/core-outage-renews-quota.md).

**A stall that was the host's.** One `TestShortRun`, run by the simulation's author at a load average of 390, gave up waiting for "recovery at every node". Its record shows all 15 nodes
signing and settling in step, about five cycles for every ten that were cut, from before the first fault to the end. It never caught up, and at the end had settled 97 of 232. Its final rules were not applied.

## A generated day

    korvane generate --workload w --cycles 288 --faults random --shape messy --seed 4104 --cycle-ms 1000 --obligations 3000 --fault-gap-ms 4000
    korvane replay --workload w --record rec --history hist
    korvane check --workload w --record rec
    korvane audit --genesis hist/genesis.json --history hist

At b38a0eaf, early, on four cores, 15 processes met 62 kills, 13 pauses, 19 partitions, 9 wipes and 7 rollbacks. Of 871,200 acknowledged obligations 845,951 settled and 25,249 were rejected.
`korvane check` kept all seven promises, and the audit passed with the same counts. The audit was first called without `--history`, by a slip in the script, and ran at the second call.
Faults came faster than the starved nodes recovered, so the worst finality was 49 s. The longest time without a verdict was 13.5 s, in which three authorities were dead for six.

## After the last fixes

These ran side by side at b7fde309, on four cores each.

| run | seed | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- |
| market, basic faults, `-switch` | 4205 | 8 | 10,143 | 59, 29, 3 | No promise was broken. The switch came early, at cycle 3. |
| market, failing disks | 4207 | 6 | 14,090 | 80, 27, 0 | No promise was broken. |
| clerks, basic faults | 4203 | 8 | not counted | | No promise was broken. |
| 18 days | 4202 | 9 | not counted | | No promise was broken. |
| a generated day of the shape `brief`: 288 cycles of 500 ms, with 400 obligations each | 4201 | 37 kills, 3 pauses, 7 partitions, 2 wipes, 3 rollbacks | 115,200 | | `korvane check` and the audit passed. |

`TestClerks` and `TestDays`, with their own seed, passed at c2092cd3, whose service is the same.

**Not exercised on this commit:** workers (21), liars (F1) and the brief's scale (K2, K3, K6), nor any row that the list marks "no". There was no time to deal all the faults again, so these runs had no flood,
damaged files or spent quota. No run in this file had workers on real processes, but for the one that stalled.
