# A tenth hunt

The reviewers were models that had written none of the code under review. Each find has a file in [bugs/](../bugs), or is named in one.

## Finds

| part | at | new bugs |
| --- | --- | --- |
| the core, with 17 records of about 33,900 obligations under faults | d3ae5a66 | 2 |
| commands, the SDK and the gateway | d3ae5a66 | 7 |
| operators' tools, with 13 upgrades under load | d3ae5a66 and b53f809d | 5 |
| the fixes to commands and the gateway | up to ea7b7a6b | 6 |
| the fixes to rules and guards, with 9 records of about 14,400 obligations | up to c00b4890 | 4 |
| the fixes to ledgers and recovery | up to ea7b7a6b | 3 |
| the last mends of the rules | c00b4890 | 1 |
| the round's last code, with 5 records of about 9,000 obligations, and an upgrade from each release | 5442f35a | none |

No record had a trade that was lost or settled twice. The core's checker caught four planted errors of four. It does not judge liars, floods, retention or recovery.
Ten of the 14 later finds were caused by earlier fixes of this hunt, and were mended. Nobody has tried to break the gateway's mends in c00b4890.

The checker failed one of the last five records, in which 32 trades lost tries in late cycles. That run had an `obligation_total` of 16, and the checker does not know promise 11's exception for a party past its portion.
An approximate count puts all 32 under that exception, and the same seed passed with a total of 100,000. No exact count was made. Neither upgrade of the last code crossed midnight.

## Tests that failed now and then

Each test outside `test/` that needs no build tag, except the simulator's, was repeated on busy cores for five to ten seconds, at most 400 times. Most were also repeated under the race detector. Most of netting's random properties had 30,000 cases.

| test | cause |
| --- | --- |
| `TestAGroupThatIsGivenUpConfirmsNothing` | [A bug](../bugs/let-in-group-still-refuses.md) |
| `TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart` | [A bug](../bugs/damaged-block-empties-memory.md) |
| three properties of netting | [They asked for more than is promised](../bugs/random-market-names-a-spender.md) |
| `TestNoBlockIsDiscardedOnThePeersWord` | [Its stub](../bugs/stub-serves-a-closed-log.md) |
| `TestIdleCallersAndLongRequestsAreBounded` | When repeated, one run removed the next one's socket. |
| `TestWhatTheReleaseHasQueuedSettlesUnderTheLatestVersion` | Its trades could be saved ahead of the overdue cuts, and version 2's patience then ran out before the switch. |
| a new test of the gateway's replays | It did not wait for a restarted council. |
| the simulation's fixed seeds | Each had two courses, by the build's hash (edd7100e). |

## Changed tests

A second reader went through every changed line up to c00b4890, by reading. These are weaker than before, or have other timing. The first three of [the ninth hunt's](ninth-hunt.md#changed-tests) weaker tests are restored, and the fourth's excuse is gone.

| test | how |
| --- | --- |
| netting's three properties | Each forced way may name a spender in one market of a run. |
| `TestWhatTheReleaseHasQueuedSettlesUnderTheLatestVersion` | It waits for the missed cycles before it sends. So no trade that is saved ahead of overdue cuts goes through an upgrade. |
| `TestARevocationFromAnOutageSparesALaterMandateAfterARestart` | It waits a second, and for five saved ages, before the kill. So it would not notice an answer that did not wait for that write. |
| the judge's held cuts (3624db3e) | One may disturb its own cycle, as the protocol says. |
| `TestALostTransferOfWhatIsWithheldIsMadeAgain` | Any member's wrong cash counts as its expected failure. |

Of older ones, `TestATimelineOutlastsARestart` is still weaker than it was, and the model of many days has no queues of version 2.

## Leads that nobody has run

- A one-way cut from a council process to its worker may go unnoticed until the link times out.
- If a held cut enacts a longer cycle, a row with `accept_by_ms` may be `TOO_LATE` early.
- A ledger's shut-out takes away time to fund, but counts as no outage.
- A revocation that a ledger has lost may be called `OVERTAKEN` by a gateway whose counterfoils were moved aside.
- A lost `recovery-` burn that is sent again after the payment that repays it may get `QUOTA_SPENT` for good. It [did](../bugs/lost-take-back-waits-for-good.md).
- A rejected sese.023 may be taken if only its white space differs.

These were seen, and not followed up:

- A whole trade that was withheld beyond the window of dates was promised to be sent, and ended as `forgotten`.
- After a restore, a withdrawn side's replay says `refused`, and its cancellation `NO_TRADE`, though both had been saved.
- With 3,000 lost transfers put off, other transfers took 230 ms and not 79, in one run on a busy host.
- Near a supply of 2^63, lost payments still waited in 11 of 17 harsh gaps.

## What the fixes cost

Three runs of each commit in turn, on a quiet 32-core EPYC host, with cycles of 2 s and 40,000 obligations. Every record passed `korvane check`, and every row was acknowledged. Times are in ms, and include all the round's fixes up to that commit.

```sh
korvane generate --workload w --cycles 10 --cycle-ms 2000 --seed 64901    # the second case: --cycles 16 --seed 64902 --faults random
korvane replay --workload w --record r
```

| case | | 0856bba | e8077cb2 |
| --- | --- | --- | --- |
| no faults | median finality | 44, 41, 40 | 46, 47, 52 |
| | median acknowledgement | 32, 31, 29 | **60, 61, 62** |
| | acknowledgement p99 | 70, 65, 62 | **97, 100, 102** |
| | median wait of a deposit or other event | 9, 9, 8 | **45, 43, 46** |
| random faults | median finality | 52, 47, 52 | **543, 205, 308** |
| | worst finality | 3,675, 3,660, 3,670 | **5,537, 5,599, 5,508** |
| | acknowledgement p99 | 1,927, 2,089, 2,033 | 2,773, 1,936, 1,979 |

The later commit used 15% more processor time. Under faults its worst finality is one cycle longer. No fix was timed alone, and nor were the gateway or the sweep's trial fit.
