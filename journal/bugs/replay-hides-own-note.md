# replay-hides-own-note: after a restore, a provisional cancellation or release can reach the trade that followed it

## Record

Found by the eleventh hunt, as batched-replay-ignores-notes, and open.

- **How it shows.** A cancellation by trade id finds nothing. A side follows it, and then something else makes the trade. After a restore the side is replayed before the cancellation is repeated, or in the same call, and before what made the trade. The cancellation then asks to cancel that trade. In one call with its side, a release likewise ends another desk's hold.
- **Cause.** The replayed side records the cancellation's note again, and a folder heeds only the notes that it lacks.
- **Fix.** [Two attempts](replayed-early-word-beats-later-one.md) cured the release, and were taken out. To heed every note would refuse a new cancellation of another desk's trade, if its correction came in the same call. To read each note before it is recorded would put a read before every such side.
- **Cost.** The request cannot be taken back, but the trade ends only if the counterparty asks too. The answer says that it was made. A released trade can settle.
- **Test.** `TestAReplayedSideHidesNoNoteFromACancellation`, expected to fail.

## Fix

[The seal](../103-the-seal.md) ended replays, and the notes are deleted: a restored folder answers `unknown` and signs nothing. The tests are now `TestAFolderThatHasGoneBackOnlyServesReads`, with a side that follows a word.
