# replayed-mark-beats-last-word: after a restore, an old `urgent` wins over a later `notUrgent`

**Found by.** `TestAGatewayKeepsToTheFirmsIntent`, with `-intent-seed 132`.

**How it showed.** A firm marked a trade urgent in an outage, which was never sent. It then said `notUrgent`, and later held the trade. After a restore it sent all three again. The first acted, the second got its old `saved`, and the trade stayed urgent.

**Cause.** Only a hold or a release [left a note](../95-marks-that-outlast.md) on an earlier word that said the opposite.

**Fix.** Marks leave that note too, and are answered only once it is left. Seed 20 then showed that one which names a pair by its id did not.

**Cost.** A mark that contradicts an earlier one takes one proviso more. It was not timed.

**Test.** `TestReplays/AnUnsentMarkStaysOutdone` and `TestReplays/AMarkOfAPairStaysOutdone` failed first.
