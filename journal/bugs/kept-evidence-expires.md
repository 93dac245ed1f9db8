# kept-evidence-expires: kept evidence stops verifying offline after handovers

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. Once three signers are replaced, a kept acknowledgement, export or unrenewed proof fails against the present roster.

## Cause

Retired keys may sign anything, so their signatures prove nothing.

## Fix

For outcome proofs, `korvane verify` now fetches the path to a handover from any authority, with no key. So a court, or a firm that has left, can check a proof that nobody renewed.

For exports, `korvane audit` asks a quorum of the running group whether it has the head of each audit log whose signers have been replaced. That too needs no key, and reads archived days.
An export never depended on the release: it passes with the genesis of its day.

No fix is possible offline. Five retired keys can make the very same kind of file for another outcome. To tell the two apart, the reader needs something that was made after the evidence and that covers it: the path, or a hash for every cycle in each genesis file.

Acknowledgements have no such path. A repeat gives a new one until the trade has its outcome proof.

## Tests

test/faults: `TestThePastIsProvedAfterThreeSeatsHaveChanged`. audit: `TestAnExportOutlastsItsSignersIfTheNetworkHasIt`. council: `TestKeptEvidenceOutlastsThreeOfItsSigners`, which asks nobody, is expected to fail.
