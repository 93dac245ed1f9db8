# ops-10: a restart cleared the alert against a node that had equivocated

## How it showed

After a restart, `korvane_equivocations` no longer named a liar who had come to its seat by a handover.

## Cause

Every start acts on all handovers again, and each forgave whoever then held the seat. Evidence that came between hearing of a handover and acting on it was forgiven in the same way.

## Fix

A handover now counts the kept evidence again for that seat, by its present holder's keys.

## Tests

`TestEvidenceAgainstALaterHolderOfASeatIsReportedAfterARestart` is the case that first showed it. Before the fix it printed `after a restart, authority/6 no longer reports that authority/3 has equivocated`.

## Cost

Each handover verifies the kept evidence once more, which is at most eight items for each holder that has equivocated. No format changed.
