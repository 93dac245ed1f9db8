# recovery-dead-end: a council with no up-to-date disk cannot be recovered

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. The plan is refused, and a new genesis is needed.

## Cause

The ledgers have acted on trades that the history lacks, and the council has no outcome for those.

## Fix

In part: the dead end now shows [before the dismissal is signed](council-lost-during-a-draft.md), and [the new genesis has the right balances](new-genesis-wrong-balances.md).

A lost cut cannot be retraced, even with all its trades, since each proposal is salted by that cut's signatures. So the council would have to skip to the ledgers' state, and [end every open trade as unknown](../82-recovery.md#not-built-a-council-from-an-old-export).

That skip was tried, at 4294f48f. The council took the ledgers' last digest and their counts of instructions, and the next cycle settled. But a story then had three wrong results:

| what was | after the skip | why |
| --- | --- | --- |
| acknowledged before the export, and short in the gap | called settled | Only exceptions are recorded, and the gap's are lost. Released clients know no outcome "unknown". |
| saved and settled in the gap, and then sent again | settled twice | The ledgers have only net legs. Barring those trade dates would also bar every new trade of that day. |
| pledged in the gap | still locked after its release | The council's book of reservations lacks it. That could be rebuilt from the instructions. |

So refusing is the safer course, and the skip was removed.

To recover a council and a ledger together needs a handover that one ledger signs alone, which no released client would take. With both ledgers lost, none is left to countersign.

## Tests

`TestACouncilIsRecoveredFromAnOldExport` is expected to fail.
