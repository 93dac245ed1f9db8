# sdk-renewal-undoes-permanence: renewing a permanent proof could give one that expires

## How it showed

By reading, and then in a test. A client that had not heard of a handover renewed a proof that already led to it. The first authority that it asked hid the handover, or had not heard of it either, and gave the commit certificate.
`Renew` returned that in place of the path, and `korvane renew` would have written it over the file. AUDIT.md says that a renewed proof never expires, and the runbook has members renew what they keep after each handover.

The command did print that the new proof would not last, and the proof could have been renewed again for as long as the network ran.

## Cause

The SDK refuses a certificate for a cycle that a known handover covers. But `Renew` threw away the handovers in the proof, and did not learn them.

## Fix

`Renew` learns the proof's handovers before it asks for the commits. It first gives the authorities their usual moment to tell of theirs, so that a file which retired keys have forged does not come before them.

## Tests

client: `TestRenewingAPermanentProofAgainLeavesItPermanent` printed `the proof was permanent, and now rests on a certificate` in 20 runs of 20, and passed 100 after the fix.
A draft failed in only 14 of 20 before the fix, because a probe that was still under way could bring the handover.

## Cost

The proof's handovers are verified once more. No format changed.

## The attempt to break it

By its author's reading alone. Handovers that do not hold are ignored, as they were before, and the renewed proof has the client's own. A client that hears from no honest authority in that moment can be taught a false handover by a file that five
former keys have signed, as it can by any node, or by `VerifyOutcome` on the same file. `Prove` has no earlier proof to lose.
