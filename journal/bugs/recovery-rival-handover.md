# recovery-rival-handover: a lost council's own handover could rival its recovery

## How it showed

By reading, and then in a story. The council is lost while it signs a node's replacement, and no ledger has heard of that handover. The operators recover the council, which begins the same epoch.
Both handovers were valid, and five stolen keys could make the first at will. Whoever heard of one refused the other for good. So a ledger could stop, perhaps before a commit that the other applied.

## Cause

Each epoch had two sets of signers with nobody in common, the council and the ledgers.

## Fix

From version 2 on, [a ledger countersigns the council's handover](../84-countersigned-handovers.md). Its log decides between that and a recovery, which needs both ledgers.

## Tests

`TestADismissedCouncilCannotRivalItsRecovery`, `TestAnEpochEndsInExactlyOneWay`, `TestFiveStolenKeysMoveNoSeat`, `TestOnlyAQuorumOfOneLedgerCountersigns` and `TestAHandoverThatWaitsWhenALedgerIsLostIsMadeBeforeItsRecovery`.
