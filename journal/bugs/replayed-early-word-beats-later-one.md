# replayed-early-word-beats-later-one: after a restore, a word that had still been open undid a later one

Found by the eleventh hunt, with a `provisional` release, a mark of urgency, and a mandate that awaited approval. It covers batched-replay-ignores-notes, in which a replay in one call had a release end another desk's hold.

- **Cause.** Nothing on the network said that the word had been given, so its replay was the newest.
- **Fix.** Each hold, release or mark that finds no trade leaves [the note of a word on an unsent trade](replayed-local-word-acts-again.md), and so yields as a repeat would. A mandate's note is left when it is instructed.
- **Cost.** A note for each such word, which is `unknown` until that is taken. One that names an unknown reference has no date, so its note is kept for good. The replay of an unapproved mandate also yields to older ones of other desks. It was not timed.
- **Tests.** `TestReplays/AnEarlyWordYieldsAsInAnyRepeat` and `TestReplays/AReplayMayBeOneCall`.
