# replay-acts-on-cancelled-word: after a restore, a hold, a release or a cancellation that had been cancelled took effect

Found by the eleventh hunt. A held trade settled.

- **Cause.** A `provisional` word was cancelled in the folder alone.
- **Fix.** It is called cancelled only once the network has a note of that. Marks of urgency, and cancellations that name a side by its date, parties and reference, now heed notes too.
- **Cost.** A note for each such word. One more read for a mark of urgency, and for such a cancellation. It was not timed.
- **Test.** `TestReplays/AWordThatWasOverStaysSo`.
