# replayed-local-word-acts-again: after a restore, a hold or a release of what had been unsent undid another desk's word

Found by the eleventh hunt. A held trade settled.

- **Cause.** Such a word changes a side or a trade before that is signed, and so had no name on the network.
- **Fix.** It leaves a note. Its replay then yields to any change of the trade that the folder has not made. If there is none it acts, since the replay may have sent the side without it.
- **Cost.** A note for each such word, which is `unknown` until that is taken. One more read for a change of a trade that another desk has changed. It was not timed.
- **Test.** `TestReplays/AWordOnWhatWasUnsentActsOnce`.
