# edge-funding-past-limit: funding counted on a new trade that a limit which it could not see would reject

## How it showed

By reading the fix of [edge-funding-condition](edge-funding-condition.md), which went by the member's limits and obligations as they were at the read. That missed two kinds of trade.

- One that was over the member's mandate when it was saved, if the limit had been raised since, or other trades had made room by settling or being cancelled.
- A dated one for which `dated_total`, or its venue's total, had no room.

On real processes, a member who had sold such a purchase on was told that `short` was 0.

## Cause

A funding read is made of each shard's pages, and whether a trade is over follows only from all the shards together. No call told that before the cycle's verdict.

## Fix

The outlook that answers `GetMandates` already judged every new trade of a venue with the council's own code. It now judges dated trades too, and both judgements note whose limit was passed, and in which cycle.
The new call `GetOverruns` gives a member its own notes. The SDK counts on nothing from the new trades that such a limit applies to, and its own sums of limits are gone.

- **How long an answer stays true.** A trade is judged once, by what is older. So an authority answers only when every shard and its council have reached the block by which all the read's batches were saved.
- **Liars.** The SDK hears five authorities, and doubts a trade if three do. Two can neither hide an overrun nor feign one.
- **Cycles that wait.** The room for dated trades in a later cycle depends on what the earlier ones end. The outlook takes it that they end nothing, so it may doubt too much, and never too little.
- **Netting.** A council that is netting takes no blocks, and reads must be answered meanwhile (promise 11). After 2 s the authority therefore answers that every new trade is in doubt.
- **A commit during the read.** The authorities forget a cycle's notes when it is committed. The SDK then reads again, and after three reads it doubts that cycle's new trades.

A counterparty whose own mandate or dated limit rejects a trade still does not perform. To doubt those too would let one firm raise what all its counterparties are asked for.

## Tests

In test/office, `TestFundingCountsOnNoPurchaseThatWasOverAMandateWhenItWasSaved` and `TestFundingCountsOnNoPurchaseThatATotalHasNoRoomFor` each failed with the former SDK.
`TestAnOutlookForetellsWhatTheLimitsReject` plays random mandates, limits, totals and waiting cycles against the real council and shards. It takes an outlook after every step, and holds each against the outcomes. It passed with 180 seeds, of which CI runs 12.
`TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits` has the SDK's part, with liars and commits. `TestOverrunsWaitUntilEveryShardHasAllThatIsOlder` has a shard that is behind.
`TestReadsAndBallotsAreAnsweredWhileNettingIsHeldBack` now also reads the funding of a new dated trade.

`TestManyDaysWithEveryFeature` failed once with this fix, because its oracle still counted on new trades of a member that was over its mandate. It now expects what the guide says, to the cent.

## Cost

The API has one more call, and `GetLastBatch` also gives a height. No signed bytes or stored formats change.
A member that has new dated trades, or new trades from a venue, needs answers from five authorities that have all their shards running. Before, only the latter did. Each answer waits for an outlook. While netting takes over 2 s, such a member is asked for more than it will need, and never for more than `worst`.

## Cures that were weighed

The SDK could suspect a venue whenever its own sum is above what the authorities have admitted. But the two are read at different moments, so a new trade would hide the difference, and a commit would feign one.
