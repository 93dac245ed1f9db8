# sdk-renewal-undoes-permanence: renewing a permanent proof could give one that expires

## How it showed

By reading, and then in a test. A client that had not heard of a handover renewed a proof that already led to it. The first authority that it asked hid the handover, or had not heard of it either, and gave the commit certificate.
`Renew` returned that in place of the path, and `korvane renew` would have written it over the file. AUDIT.md says that a renewed proof never expires, and the runbook has members renew what they keep after each handover.

The command did print that the new proof would not last, and the proof could have been renewed again for as long as the network ran.

## Cause

The SDK refuses a certificate for a cycle that a known handover covers. But `Renew` threw away the handovers in the proof, and did not learn them.

## Fix

If an authority gives a certificate, `Renew` learns the proof's handovers, and asks again if one of them covers the cycle. That answer has told the client of the true handovers, so a file which retired keys have forged does not come before them.

## Tests

client: `TestRenewingAPermanentProofAgainLeavesItPermanent` printed `the proof was permanent, and now rests on a certificate` in 20 runs of 20, and passed 100 after the fix.
A draft failed in only 14 of 20 before the fix, because a probe that was still under way could bring the handover.

client: `TestAFalseProofTeachesNoHandoverBeforeAnAuthorityHasAnswered` printed `the client believes that reserve/1 has changed hands` in 20 runs of 20 with the first cure, and passed 20 with the code from before it.
Both tests passed 100 runs with the present fix.

## Cost

The proof's handovers may be verified once more, and a commit asked for twice. No format changed.

## The attempt to break it

**The first cure made one case worse, as a second reviewer showed by test.** It learnt the file's handovers before it asked for any commit, once the authorities had had half a second to tell of theirs.
If none answered so soon, a file that five former keys had signed gave the client a false roster for good, though every node was honest. `Renew` then returned a proof with the false handover.
No promise covers five such keys at a reader who has not heard of their retirement, but `Renew` had not been open to a mere file before.

By reading, a handover that does not hold, or that rivals a known one, is ignored, and the renewed proof has the client's own. A file costs at most one more call for each of its two commits.
Five former keys can still deceive such a reader through a node that answers first, or through `VerifyOutcome` offline, as PROMISES.md says.

The same mistake was looked for wherever handovers are learnt. `Prove` has no earlier proof to lose, `roster --save` keeps the handovers of the file that it replaces, and an export's header is made afresh.

A third reviewer found nothing against the second cure. By test, each of its three steps is needed: one of the two tests failed 30 runs of 30 when the file's handovers were not learnt, when the commit was not asked for again, or when they were learnt first.
By reading, the first answer may be permanent by fewer handovers than the file has, may hide them all, or may be for the first of two commits. In each case a permanent proof stays so.
An authority that tells of a handover and cannot prove it gives no answer, so the file is not learnt on its word.
