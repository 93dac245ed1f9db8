# old-note-blocks-revocation: after an unanswered revocation and a new mandate, the next revocation exited with 3

Found by the review of 761de822. It did not say that the mandate was still live.

- **Cause.** The line is the repeat of the first, which [must not end a later mandate](cli-revoke-ends-later-mandate.md). Two desks may share a computer, so the command cannot tell which is meant.
- **Fix.** It still does not guess. It now says that the venue has the mandate, and that another run revokes it.
- **Cost.** None.
- **Test.** `TestScripts/repeats`.
