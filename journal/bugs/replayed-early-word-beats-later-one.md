# replayed-early-word-beats-later-one: after a restore, a word that had still been open can undo another desk's

Found by the eleventh hunt, with a `provisional` release, a mark of urgency, and a mandate that awaited approval. It is fixed in part.

- **Cause.** Nothing on the network said that the word had been given, so its replay was the newest.
- **Fixed.** A release that finds no trade leaves a note, and its replay yields to all that the folder has not tried, as a repeat would. That also holds for a replay in one call (batched-replay-ignores-notes). A mark [yields to the desk's own later one](replayed-mark-beats-last-word.md).
- **What failed.** The commit "gateway: note each word that comes before its trade, and let a replay be one call" did that for every word, and for mandates. But a restored folder takes its own forgotten changes for another desk's, so a mark of urgency then had the firm's last hold or release refused. `TestAGatewayKeepsToTheFirmsIntent` showed that with two seeds.
- **Open.** So a gateway notes that it marks a trade, and a release of such a trade still acts in a replay. So do a `provisional` hold or mark, and a mandate that was never approved, once somebody approves it.
- **Cost.** A note for each such release, which is `unknown` until that is taken, and one before a trade's first mark of urgency. Up to three more reads for a change of a trade that another desk has changed. It was not timed.
- **Tests.** `TestReplays/AnEarlyWordYieldsAsInAnyRepeat` and `TestReplays/AReplayMayBeOneCall`. `TestAReplayedMandateThatWasNeverApprovedYieldsToARevocation` is expected to fail.
