# 25. Reviews

## Governance and handovers

Somebody who wrote none of it read motions, editions, handovers and cancellation against the promises. Each of the first four
findings was shown by a test that failed on the code as it was.

| found | shown by | now |
| --- | --- | --- |
| **Two replacements could stall a ledger for good.** Changes that fell due together were handed over about 120 ms apart. A log has one guest, so with the first holder dead and the second retired, two voters were left. If the first newcomer was up it passed votes on by accident, and two handovers took 80 s. | faults: `TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst` | An authority signs a group's next handover only once a quorum of that group is ready, and past the last. It no longer signs one on request. |
| **The council could get any number of handovers ahead of a ledger's log.** At three, retired keys and two liars are a quorum there, and a lying replica could propose their instruction. The test shows the lag, not the forgery. | faults: `TestTheCouncilChangesNoFasterThanTheLedgersFollow` | The council's next handover also waits for both ledgers' logs. |
| **One liar could dismiss a retired node** whose vote was still needed, and then fall silent. | group: `TestARetiredNodeDoesNotStopOnOnePeersWord` | It takes more peers than could be lying. |
| **Halt, suspend a defaulter, resume: its waiting trades settled.** So did a thief's, in the cycle whose cut suspended its victim. | council: `TestASuspensionStopsAllThatWaitsInAHalt`, `TestASuspensionSparesOnlyTheAttemptUnderWay` | Each attempt heeds every suspension and delisting so far. |

The last gives up something that [journal 20](20-governance.md) had wanted: an outcome now depends on whether its attempt was made before
the amendment. That is still a function of the log. The snapshot names the edition of the attempt under way, so a restored council leaves out
the same. Any of the three rounds may lose obligations, for the cover of more is enough for fewer. The simulator's model follows the
rule, and 3,000 governed seeds pass. It does not ask that everything funded settles in a cycle whose book shrank between two attempts.

Two other ways to pace handovers lost. To wait for the newcomer itself blocks the queue for ever if it never comes, since its own
replacement is behind. A step that a ledger takes only in the new epoch would be proof and not hearsay, but holds up settlement while it waits.

The liar `coup` forges ballots, handovers and notices. It found nothing.

### Not fixed

- The pacing and the dismissal rest on notices, which are sent in the clear. Whoever can forge several peers' traffic can undo both, and
  liars count towards the quorum that the pacing asks for. It guards against haste, and is no part of the fault budget.
- "Ready" does not include retired history. Seats that are replaced in quick succession can lose it, as can wipes. Keep the old archive folders.
- A testimony is verified under the epoch that it names, so five keys of a past council can forge one even for a reader who knows every handover.
  Only destroying retired keys prevents that.
- A cancellation that is saved during a halt loses to the waiting cycle that has its obligation. That is promise B1, but may surprise.
- A new key alone does not strike what the old one has saved. A suspension does.
- An eve names no schedule. If a longer cycle is enacted just after a long outage, an eve of the old schedule may be far ahead, and
  no survey is made until then. That can cost an attempt, and no answer. This was read, and not tested.
