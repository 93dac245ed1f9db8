# refused-side-outdoes-release: a side that was refused has a replayed release refused too

## Record

**Found by.** `TestAGatewayKeepsToTheFirmsIntent`, with `-intent-seed` 101 and 104, of 15 new seeds.

**How it showed.** A firm sent a side on hold, and released it by its trade id before the match. After the match it booked that id again by mistake, and got `TRADE_REPEATED`. Its folder was then restored. The replayed release got `OVERTAKEN` for good, and the trade stayed on hold.

**Cause.** A new side [leaves a note](../95-marks-that-outlast.md) on each earlier word that names its trade id, so that no replay of that word reaches the new side's trade. The note must be left before the side is sent, so it stays if the side is refused. It had the same name as the note of a later, opposite word.

**Fix.** The two notes have different names. A hold or a release does not heed a side's note if the network shows that an earlier side of the folder has made the trade.
If another desk has made the trade, the folder cannot tell that from a forgotten side of its own, and the release is still `OVERTAKEN`. The firm is told so, and a new release goes ahead.

**Cost.** One more row in a read that some repeats make. It was not timed.

**Test.** `TestReplays/ARefusedSideOutdoesNothing` failed first.

No test shows this yet.

## Fix

[The seal](../103-the-seal.md) ended replays, and the notes are deleted: a restored folder answers `unknown` and signs nothing. The tests are now `TestRestoredFolders/ARefusedSideOutdoesNothing` and `TestAGatewayKeepsToTheFirmsIntent`.
