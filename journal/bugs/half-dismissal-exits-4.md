# half-dismissal-exits-4: `recover order` said that nothing was saved, after TitleNet had dismissed the council

## How it showed

The ninth hunt ordered a dismissal while ReserveLedger was down. The command exited with 4. The council was started again, and `status` only called it late.

## Cause

The decree's calls counted as reads. No node told of a dismissal.

## Fix

A decree that gets no answer exits with 5, and says if TitleNet has ordered it. `status` says that the network is stalled, and which ledger has dismissed the council.

## Tests

`TestDrillAHalfDismissalAndAnOvertakenPlanAreTold`.
