# clients-take-rival-handover: a client can take a lost council's handover in the place of its recovery

**This bug is open.**

## How it showed

It is what is left of [recovery-rival-handover](recovery-rival-handover.md). Such a client then refuses the recovery, and needs a new genesis file.

## Cause

The countersignature goes only from node to node.

## Fix

Not tried. `GetHandovers` could carry it in a field of its own.

## Tests

`TestAClientThatIsShownARivalHandoverStillLearnsTheRecovery` is expected to fail.
