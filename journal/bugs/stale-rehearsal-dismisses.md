# stale-rehearsal-dismisses: a dismissal's rehearsal passed on old exports of the ledgers

## How it showed

The review of 761de822 found it on running nodes. With yesterday's whole export as `--history`, all five signed. The council was dismissed, and the plan was then refused.

## Cause

The rehearsal checked only that the ledgers' files were there.

## Fix

It asks both ledgers how many instructions they have taken, and refuses a part that has fewer. It also prints any gap that the plan will have.

## Tests

`TestNoDismissalIsRehearsedOnOldExportsOfTheLedgers`.
