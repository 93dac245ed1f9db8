# old-note-blocks-revocation: after an unanswered revocation and a new mandate, the next revocation exited with 3

Found by the review of 761de822. The note could be weeks old, and the mandate stayed live.

- **Cause.** The line was always taken for the repeat of the first, which [must not end a later mandate](cli-revoke-ends-later-mandate.md).
- **Fix.** A new mandate marks this computer's unanswered revocations for that venue. Once nobody has tried such a one for 15 minutes, its line is a new revocation, and says so.
- **Cost.** Sooner than that, or after another computer's mandate, the commands and the folder are the very same as in cli-revoke-ends-later-mandate, where the mandate must stay. No rule can serve both. The line then exits with 3, and says that the venue has the mandate and that another run revokes it.
- **Test.** `TestScripts/repeats`.
