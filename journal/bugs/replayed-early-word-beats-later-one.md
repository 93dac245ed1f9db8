# replayed-early-word-beats-later-one: after a restore, a word that had still been open can undo another desk's

## Record

Found by the eleventh hunt, and open. A `provisional` release ended another desk's later hold, and a mandate that had awaited approval outlived another desk's revocation. A mark now [yields to the desk's own later one](replayed-mark-beats-last-word.md).

- **Cause.** Nothing on the network says that the word has been given, so its replay is the newest.
- **First attempt.** 4777f6d5 left a note for every such word, so that its replay yielded as a repeat would. But a restored folder takes its own forgotten changes for another desk's. So its own mark of urgency had the firm's last hold or release refused, and `TestAGatewayKeepsToTheFirmsIntent` failed in 4 of 28 runs. Two of those were read.
- **Second attempt.** 45257f98 noted only releases, and each trade that a gateway marks, whose release then acts as before. It passed its own tests, and the two seeds that were read. It was taken out, because it puts a note before every mark and came too late for a review. It is the one to go on from.
- **Cost.** A held trade can settle. That takes a restore, a word that was never repeated to its end, and a second desk.
- **Test.** `TestAReplayedReleaseThatHadFoundNoTradeSparesAnotherDesksHold`, expected to fail.

## Fix

[The seal](../103-the-seal.md) ended replays, and the notes are deleted: a restored folder answers `unknown` and signs nothing. The tests are now `TestRestoredFolders/AnEarlyReleaseSparesAnotherDesksHold` and `MandatesThatWereOverStaySo`.
