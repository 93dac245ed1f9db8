# replayed-side-takes-whole-trade: after a restore, the reference that had settled was refused

Found by the attempt to break [replay-of-what-left-no-trace](replay-of-what-left-no-trace.md)'s fix. It covers old-side-hides-notes.

- **Cause.** A whole trade that took over left a note only for twins that were signed, and not for an unmatched side. And any side that was stored as saved, even a withdrawn one, kept the notes and vetoes from being read.
- **Fix.** Sides get that note too. Only a saved whole trade spares the read.
- **Cost.** A read for a side whose trade was saved as a whole.
- **Tests.** `TestReplays/AWordSparesWhatFollowedIt`, and for old-side-hides-notes `TestASideThatWasSavedHidesNoNoteAndNoVeto`.
