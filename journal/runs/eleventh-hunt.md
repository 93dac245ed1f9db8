# An eleventh hunt

The reviewers were models that had written none of the code under review. Each find has a file in [bugs/](../bugs), or is named in one.

## Finds

| part | at | new bugs |
| --- | --- | --- |
| the core, with 18 records of 85,760 obligations under faults | 2bfc28eb, and five at d6fa24c7 | 5 |
| commands and the gateway | 2bfc28eb to a0465eb6 | 13 |
| operators' tools, with an upgrade across a real midnight | 2bfc28eb | 3 |
| the fixes to commands and the gateway | up to b8cf3f84 | 4 |
| the fixes to readiness and recovery | adc8de61 | 2 |
| the fixes to the rules, with 6 records of about 5,600 obligations, and two upgrades from each release | up to 5f13fc0c | none |

No record had a trade that was lost or settled twice. One failed two rules of mandates because the checker had the rows' positions wrong, and could not be judged again.
The checker now knows promise 11's exception for a party past its portion. It copies the product's rule of what awaits a queue, and does not judge retention, recovery, floods, full disks or secrecy. Its later runs made no real syncs.
The only change to the product after 5f13fc0c is 5d0d7f41. Only the finders' scripts have been run against that, ac70f5a6 and b8cf3f84.

## Tests that failed now and then

Most long tests were read for orders of events that could fail them. Most ran only two to four times, some with forced pauses, so a rare failure is not ruled out. `TestShortRun` passed 24 times of 24 at 5f13fc0c.

| test | cause |
| --- | --- |
| `TestArchiveDirIsAbsentThenLateThenAwayAndBack` | [A bug](../bugs/away-archive-unreadies-at-midnight.md) |
| `TestAGatewayKeepsToTheFirmsIntent`, with new seeds | [One bug](../bugs/refused-side-outdoes-release.md), and [another](../bugs/replayed-mark-beats-last-word.md) |
| `TestShortRun`, and simulated seeds | The judge was wrong about [overdue room](../bugs/judge-forgets-overdue-room.md) and [queued dated trades](../bugs/judge-misreads-queued-dated-trade.md). |
| the tests of a revocation from an outage | [They counted on a fast host](../bugs/gateway-tests-count-on-speed.md). |
| `TestAFitWithoutTheSearchKeepsEveryPromise` | [It asked for more than is promised](../bugs/random-market-names-a-spender.md). |
| `TestANetworkOfEachReleaseRollsToTheLatestVersion` | The roll outlasted its load. |
| `TestALockIsResolvedThoughTheNextCyclesBatchIsOnStoppedWorkers` | On a starved disk, its own deadline ended the lock. |

Seven other runs failed on a host so overloaded that an empty cycle took seconds. Those tests are unchanged.

## Changed tests

A second reader went through every changed test up to 5f13fc0c, by reading. These are weaker than before, or have other timing.

| test | how |
| --- | --- |
| the judge's V6 (5f13fc0c) | **It admits more than the protocol does.** It does not deduct what a venue drew in overdue cycles. Deducting each one's drawn limits, less one, should cure that, and was not tried. |
| four properties of netting | Random markets may name spenders, as promise 11 allows. 104 fixed ones may not. |
| the judge's and the simulator's waits | They allow the sparing of e6db9ff6. The judge never demands it. |
| the clerks' revocations | Later rounds pass over mandates that were taken in an outage. |
| the tests of a gateway's notes | They want the note before a signature, and no longer before `awaiting_approval`. |
| `TestANodeThatCannotStoreWhatItsPeersGiveIsNotReady` | It covers only a rebuilt node. |
| `TestBothSidesSeeWhatIsLeftOfAMandate` | Both sides share a `Reader`, since B7 allows a lag. |
| `revokeAroundMandate` | Its gap is 10 s, so it no longer tests one of milliseconds. |
| the rolling upgrade | Its load lasts 32 cycles, and not 20. |

## Leads

These were seen, and not followed up:

- With all archives away, `export --timeout 8s` was still running after 40 s.
- A node whose blob file is removed while it runs exits with 1, and not 75.
- On links of 1,100 bytes a second, a ledger decided nothing in 170 s.
- After a recovery with a gap, a side whose withdrawal was lost can match a side that is sent again. A lost trade that one party had asked to cancel is withdrawn by that party alone.
- In a replay in one call, a signed trade with a later hold is called `withheld`.
- A sese.023 with a stale trade date gets 503.
- After a recovery with a gap, the council logs that balances contradict each other.

These come from reading:

- A halt frees no dated places, so a small `dated_total` should close dated intake.
- A network whose cycles take over half their length may count those that pile up as tries.
- If the council is lost and a lock has no verdict, the last balances do not say that the lock is in doubt.
- A worker whose link to its council process is slow may still say that it serves.

## What the fixes cost

The method is [the tenth hunt's](tenth-hunt.md#what-the-fixes-cost), with seeds 75101 and 75102. Every record passed `korvane check`, and every row was acknowledged. Times are in ms, and include all the round's fixes.

| case | | 0856bba | 5d0d7f41 |
| --- | --- | --- | --- |
| no faults | median finality | 42, 42, 44 | 47, 44, 42 |
| | median acknowledgement | 31, 31, 31 | **61, 60, 59** |
| | acknowledgement p99 | 62, 69, 74 | **100, 103, 100** |
| | median wait of a deposit or other event | 8, 8, 9 | **46, 45, 43** |
| random faults | median finality | 51, 50, 56 | **137, 121, 139** |
| | worst finality | 2,461, 2,390, 2,479 | 2,483, 2,520, 2,516 |
| | acknowledgement p99 | 580, 102, 900 | 896, 988, 946 |

The later commit used 14% more processor time. These faults differ from the tenth hunt's, under which the worst finality was a cycle longer. No fix was timed alone, and nor was the gateway.
