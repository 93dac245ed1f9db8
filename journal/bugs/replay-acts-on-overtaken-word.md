# replay-acts-on-overtaken-word: after a restore, a release or a revocation that had been `OVERTAKEN` took effect

Found by the eleventh hunt. It ended another desk's hold, or a later mandate.

- **Cause.** A word that another desk had overtaken was refused in the folder alone.
- **Fix.** A change or a revocation is refused only once the network has a note of that.
- **Cost.** Such a refusal takes a note and a second round of reads, and is `unknown` without them. It was not timed.
- **Tests.** `TestReplays/AWordThatWasOverStaysSo` and `TestReplays/MandatesThatWereOverStaySo`.
