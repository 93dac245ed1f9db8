# recovery-dead-end: a council with no up-to-date disk cannot be recovered

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. The plan is refused, and a new genesis is needed.

## Cause

The ledgers have acted on trades that the history lacks, and the council has no outcome for those.

## Fix

In part: the dead end now shows [before the dismissal is signed](council-lost-during-a-draft.md), and [the new genesis has the right balances](new-genesis-wrong-balances.md). Carrying open business over has not been built.

A lost cut cannot be retraced, even with all its trades, since each proposal is salted by that cut's signatures. So the council would have to skip to the ledgers' state, and [end every open trade as unknown](../82-recovery.md#not-built-a-council-from-an-old-export).
To recover a council and a ledger together needs a handover that one ledger signs alone, which no released client would take.

## Tests

`TestACouncilIsRecoveredFromAnOldExport` is expected to fail.
