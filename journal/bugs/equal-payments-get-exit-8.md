# equal-payments-get-exit-8: one of many equal payments at once was taken for a second repeat

Found by the attempt to break [overlapping-repeats-pay-twice](overlapping-repeats-pay-twice.md)'s fix, which brought it in. Two of 1,732 exited with 8.

- **Cause.** A command opened the first run's lock just before that run had its result, and then found it free.
- **Fix.** It looks again, after that, whether the note is still there.
- **Cost.** One more look at a file, when an equal payment is under way. It was not timed.
- **Test.** `TestAFirstRunThatHasJustHadItsResultIsNoRepeat`.
