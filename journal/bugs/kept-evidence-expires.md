# kept-evidence-expires: kept evidence stops verifying offline after handovers

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. Once three signers are replaced, a kept acknowledgement, export or unrenewed proof fails against the present roster.

## Cause

Retired keys may sign anything, so their signatures prove nothing.

## Fix

For outcome proofs, `korvane verify` now fetches the path to a handover from any authority, with no key. So a court, or a firm that has left, can check a proof that nobody renewed.

No fix is possible offline. Five retired keys can make the very same kind of file for another outcome. To tell the two apart, the reader needs something that was made after the evidence and that covers it: the path, or a hash for every cycle in each genesis file.

Acknowledgements and exports have no such path. A repeat gives a new acknowledgement until the trade has its outcome proof, and a new export extends the old.

## Tests

test/faults: `TestThePastIsProvedAfterThreeSeatsHaveChanged`. council: `TestKeptEvidenceOutlastsThreeOfItsSigners`, which asks nobody, is expected to fail.
