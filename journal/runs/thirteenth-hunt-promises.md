# A thirteenth hunt: what is new since 1ac4d928

A model that wrote none of that code recorded what clients sent and got back while nodes failed under load, and had each record judged. Every seed was new.
Only the failures were tried again, each after its cause was mended. All runs shared four cores of a busy host, so no time here means anything.

## The runs

Each `replay` was followed by `check`, an export and the audit. "Last seconds" means that two authorities were killed, paused or wiped in the last 3 s of every cycle.

| commit | run | seed | what it had | verdict |
| --- | --- | --- | --- | --- |
| e2f319fc | `replay` of `crossing`, last seconds | 576875053 | 300,000 rows a cycle, which turned out too few for any draft | kept |
| e2f319fc | `replay` of `contested`, last seconds | 454724996 | 140,000 rows and 159,000 legs a cycle, among 6,000 members | kept |
| e2f319fc | `replay` of `messy` with random faults, 90% by venues | 583099856 | 112 fault steps, 90,750 obligations | kept |
| e2f319fc | simulated, `-only power` | 12 from 476489301 | | kept |
| e2f319fc | simulated, `-only switch` | 8 from 585145549 | | 7 kept; **585145555 failed**, by [the driver's mistake](#finds) |
| e2f319fc | simulated, with first versions of [three new faults](#three-new-faults) | 24 from 818291677, 12 from 853849931, 6 from 638548772 | a group that goes back; blips, half of them around a switch; power cuts at keepers | kept |
| e2f319fc | `go test -race -count 20` of `replica/heads` | | | **crashed**, by [a bug](../bugs/keeper-outlasts-its-stop.md) |
| 99b27e2d | the same | | | passed |
| 9a5a1ad1 | `replay` of `brief`, with a quorum paused for 1.2 to 2.4 s over most cut-offs | 125998584 | 18 disturbed cycles in a row | kept |
| 9a5a1ad1 | `replay` of `crossing`, last seconds | 222621218 | 700,000 rows a cycle; the authorities logged 86 drafts and 86 mends | kept |
| 9dbb7518 | `replay` of `messy` on a network that 68e3ceba made, with 13 such pauses and the switch to 4 amid them | 580168343 | 23 disturbed cycles in a row; checked with `--outside-faults` | kept |
| d8c26d3b | `replay` of `contested` at 30 ms, last seconds | 6566740 | 500,000 rows and 260,000 legs a cycle; 53 drafts and 93 mends | kept |
| d8c26d3b | `replay` of `messy` with random faults and workers, all by venues | 593818378 | 118 fault steps, 145,188 obligations, 3,568 rows refused | kept |
| d8c26d3b | the market with `-drafts -faults basic`, real processes | 82527261 | eight faults, 10,726 obligations, three handovers | kept |
| b58654cd, with the new faults | simulated: blips, power cuts at keepers, and a group that goes back | 6 from 85170861, 2 from 374172214, 8 from 984982324 | | 15 kept; **984982445 failed**, by [the new fault's mistake](#finds) |
| d8c26d3b, likewise | simulated: a group that goes back | 10 from 306850594 | | kept |
| d8c26d3b, likewise | simulated: any, and `-only switch` | 14 from 183792170, 8 from 355998229 | | kept |
| 277d14af | the market with `-switch 3 -drafts -faults basic`, real processes | 994971790 | eight faults, 10,719 obligations, three handovers | kept |
| 41314192 | `replay` of `crossing`, last seconds, after netting last changed | 417631672 | 500,000 rows a cycle; 30 drafts and 57 mends | kept |

Two starts came to nothing by our own error: 68e3ceba cannot read a genesis of version 4, and `korvane up` runs no folder from `korvane init`.

## The promises

The brief has five, which are [the rulebook's](../../docs/RULEBOOK.md) 1 to 5. Every replay and market exercised those. The markets and the simulation exercised the rest as [the twelfth hunt](twelfth-hunt-promises.md#the-promises) lists them, and J1 to J3.

| what is new | what the records had | what they lacked |
| --- | --- | --- |
| Mends, knots, fragments and the proposal's tree (1, 2, 11, A1) | Three large runs in which authorities restarted amid drafts. The audit netted every cycle again. | No log line says that a draft was abandoned, or that a lock came in fragments. We only infer the second from the number of legs. |
| Proofs (A3, J4) | After the switch, 68e3ceba fetched 262 proofs, and both programs verified them. Their trades had been carried for up to 23 cycles. Both legs of a repo were proved. | 68e3ceba refuses a repo's proof as "malformed encoding". That is safe, but does not say to upgrade. |
| Heads (A5, 17, 18) | Power cuts at all 15 nodes as a write was confirmed, with old disks for its whole group and at times for some keepers. No such node answered. | Power cuts on real processes. |
| One more try (11) | Blips on real processes, and in the simulation. Two cohorts of the run with the switch were counted by hand, with lateness taken from the times of finality, and each had exactly four reprieves. | A lack of places. |
| Columns and repeated answers (7, 14, V4) | Retries, conflicts and bad rows in the SDK's bundles. | The independent client sends no `spelt_rows`, so the exact reason of each refused row was not judged on that path. |

The stall of 93 s that one overloaded run once had did not come again. The worst finality was 15 s, under faults.
**No run exercised** the clerks, a member's events (B2), `-faults liars` or `-faults disks` on real processes, or the brief's scale over a whole day.

## Three new faults

One fresh seed of the simulated market in eight now deals repeated blips, a power cut while heads are saved, or a group that goes back as it confirms a write.
With the sync taken out of the keepers' file, two of nine seeds of the last failed.

## Finds

No record showed a broken promise. One bug of the service is [fixed](../bugs/keeper-outlasts-its-stop.md). The other three were the check's own.

| the judge said | the record shows | the mistake, and its cure |
| --- | --- | --- |
| Seed 652727771, on an earlier branch: a cycle with no fault was disturbed. | Two replicas of ReserveLedger had thin lines until 11.96 s. They dropped silent links at 12.6 s, and the waiting cycle was final only at 13.6 s. So their first working pulses can have come at 14 s, in the cycle in question. | The simulation delivers a thin line's backlog slowly even after the fault. The run now notes when that ends, and the judge excuses only so much more. We inferred this from the logs, and did not play that branch again. |
| Seed 585145555: the final cash of two members was wrong by 5,400, and the audit counted one settlement too few. | A repo was sent before the switch, and saved by a repeat after it. Its close settled in cycle 12, after the positions of cycle 10 had been read. | The driver now waits for that close too. No rule changed, and the seed passes. |
| Seed 984982445: a halted cycle was settled. | Five operators had ended the halt. The council was rolled back 186 ms after that cut, before the run had read the amendment. | The new fault was meant to have no motions beside it, and now has none. The seed passes. |
