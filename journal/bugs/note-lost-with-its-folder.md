# note-lost-with-its-folder: a note that was still owed was lost with its folder

It was what was left of [replay-of-what-left-no-trace](replay-of-what-left-no-trace.md), and was found by a second reader.

- **How it showed.** The network did not take a note, in an outage or at the limit of provisos, and the folder was lost before the gateway had left it. A replayed cancellation, hold or release could then act on what had followed it, or a trade go to another of its references.
- **Cause.** A side, a trade, a hold or a release acted, and was answered, while its note was owed.
- **Fix.** The folder lists each instruction's notes.
  - A side or a trade is signed only once the network has them. To put off just the answer would not do, since a replayed cancellation would still meet the trade.
  - A hold or a release acts at once, since a hold may be urgent. It stays `unknown` until its notes are left, as if its answer had been lost.
  - No answer, list or statement gives a trade to a reference that has taken over from another, until the network has noted that. That note cannot come first, since the trade may yet be saved as the other's.
- **Cost.** A side or a trade that outdoes a word, or has a twin, waits for one more round trip. It is `unknown` in an outage, even if it is only to be signed, and until the next cycle if the firm's provisos are used up.
  So is such a hold or release, and a first read of a trade with twins then fails. A repeated row has one more lookup in the folder. New rows without notes have none. It was not timed.
- **Tests.** `TestNothingIsSignedWhileOnlyTheFolderHasItsNote`, `TestWhatIsApprovedLaterWaitsForItsNoteToo`, `TestAHoldActsAtOnceAndIsAnsweredWithItsNote` and `TestNoReadNamesAnOwnerThatOnlyTheFolderKnowsOf`.
  They replace an expected failure that wanted a note for a side which only awaited approval. Such a side is not on the network, so its replay is just like its first time.
