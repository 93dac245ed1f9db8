# edge-reservations-during-netting: reservations could not be listed while the council netted behind an amendment

## How it showed

By reading, and then on real processes, with netting held back at all seven authorities while a later cut admitted a member. No node was Byzantine.

- The newcomer, whose client had only the genesis, was refused with `NOT_A_PARTY`. The SDK believed that, though it was said under an outdated configuration version (G5).
- Every member whose client knew the amendment got `NOT_READY` for as long as netting lasted, though reads are to be answered meanwhile (promise 11). Any amendment did that.

## Cause

`ListReservations` checked the caller's auth token by the node's latest configuration version, but looked up names in the council's. A council that is netting takes no blocks, so its version can be older.

## Fix

Names are looked up in the node's latest version. Members keep their numbers, and one that the council does not know yet has no reservations there.

## Tests

test/netting: `TestReadsAndBallotsAreAnsweredWhileNettingIsHeldBack` now admits a member with its motion, and lists reservations for both. Without the fix it fails with `NOT_A_PARTY`.
A draft went on to the second list, and waited there until it was stopped, leaving no output.

The same mistake was looked for in that state with 14 kinds of call, by an old member, a new one and a new venue, in a test that was not kept. No other was refused wrongly.
A newcomer's positions, and so its funding, wait until the ledgers have taken the amendment, since only then do they know its key.

## Cost

None. No format and no signed bytes changed.

## The attempt to break it

A reader who did not write the fix found no fault in it. By test, its test passed four runs of four, and failed with the fix undone.

By reading, the council looks reservations up in a map, so a member's number that it lacks gives an empty page. The names on a page come from the council's own version, which has them all.
The authority's other reads were searched for the council's version. Mandates, ballots and amendments use the lookahead. Open amounts and overruns give nothing for a member or a venue that the council lacks.
The operator's view lists motions as the council has them, so it lags while netting runs, but is true of that moment.
