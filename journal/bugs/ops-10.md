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

## The attempt to break it

A second reader found two more ways to a wrong count, showed each by a test, and fixed both. A node that started without some handover could not verify evidence from the later epoch, and on learning of it counted again only for that seat, so a liar in another seat went unreported
(`TestEvidenceOfALaterEpochCountsOnceThatEpochIsKnownAgain`). And evidence that was judged just before a handover, and counted just after, was charged to the innocent newcomer (`TestANewcomerIsNotChargedWithEvidenceThatArrivesDuringItsHandover`).
A handover now counts for every seat, and evidence is judged and counted in one step.

A third reader went through those two additions, by reading and by running their tests under the race detector. The lock is held over nothing that waits for the roster, and a recount can only add to another seat's count. Nothing was found.
