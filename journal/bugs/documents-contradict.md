# documents-contradict: seventeen places where two documents disagreed

Found by reading, in the review of 0856bba. The numbers are that review's.

| | about | state |
| --- | --- | --- |
| 4 | "another format" of a folder | Only a later release's is refused. Old exports after handovers are [kept-evidence-expires](kept-evidence-expires.md). |
| 5 | a ledger that has lost two replicas' keys | It is recovered, and PROMISES.md says so. |
| 10 | calls without an auth token | PROTOCOL.md lists them all. |
| 11 | `Outcomes` and dated trades | The SDK's comment follows D5. |
| 12 | the exit code for an equivocation | It is 3 from `evidence`, and 7 from `status`. |
| 13 | what needs five authorities, or a ledger | GOVERNANCE.md names ledger transactions and handovers. The program is unchanged. |
| 15 | a sender's limit of sides, and equal portions | Both follow PROTOCOL.md's table of totals. |
| 17 | whether there has been a release | The README names both. |

The program was right in each of these, and one of the two texts was old. The others were settled by fixing the program, but that 2 still has [peers-beyond-five-seconds](peers-beyond-five-seconds.md).
For 7, R1 and R5 also name recovery, and for 14, STATEMENTS.md speaks of periods that are over.

| | bug |
| --- | --- |
| 1 | [repeat-pays-twice](repeat-pays-twice.md) |
| 2 | [sync-thinnest-line](sync-thinnest-line.md), [peers-liar-behind-cancelled-reply](peers-liar-behind-cancelled-reply.md) |
| 3 | [old-release-signs-old-rules](old-release-signs-old-rules.md) |
| 6 | [hold-loses-race](hold-loses-race.md) |
| 7, 16 | [recovery-rival-handover](recovery-rival-handover.md), [gateway-older-folder](gateway-older-folder.md) |
| 8 | [queue-ousts-admitted-trade](queue-ousts-admitted-trade.md) |
| 9 | [wrong-clock-settles-early](wrong-clock-settles-early.md) |
| 14 | [day-statement-changes](day-statement-changes.md) |

The same review suspected one more: a repair of the schedule lapses an open `version` motion, though GOVERNANCE.md said that open motions stay open. Such a motion is in no log until it is enacted,
so the council cannot tell it from one that had expired before the repair. Its state is reported truly, and the text now says so.
