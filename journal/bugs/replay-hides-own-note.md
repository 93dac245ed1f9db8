# replay-hides-own-note: after a restore, a provisional cancellation can reach the trade that followed it

It is what is left of batched-replay-ignores-notes, which the eleventh hunt found, and is open. That hunt's fuzzer showed it in one of 300 stories.

- **How it shows.** A cancellation by trade id finds nothing. A side follows it, and then something else makes the trade. After a restore the side is replayed before the cancellation is repeated, or in the same call, and before what made the trade. The cancellation then asks to cancel that trade.
- **Cause.** The replayed side records the cancellation's note again, and a folder heeds only the notes that it lacks.
- **Fix.** None was built. To heed every note would refuse a new cancellation of another desk's trade, if its correction came in the same call. To read each note before it is recorded would put a read before every such side.
- **Cost.** The request cannot be taken back, but the trade ends only if the counterparty asks too. The answer says that it was made.
- **Test.** `TestAReplayedSideHidesNoNoteFromACancellation`, expected to fail.
