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
A member that has new dated trades, or new trades from a venue, needs answers from five authorities. Before, only the latter did. Each answer waits for an outlook. While netting takes over 2 s, such a member is asked for more than it will need, and never for more than `worst`. So it may be while three authorities each lack a shard.

## The attempt to break it

A second reader found two faults by test, on real processes. In each, the funding of a member with a new dated trade was never answered. Neither had been released.

- **More than 16 shards.** The authority asks each shard twice in the member's name. The limiter counted each of those calls against the member until the outer response was sent, and allows 32. So every answer was `RETRY_LATER`, and with fewer shards the 50 pauses were cut short.
  Such a call now counts only while it runs (`apiserver.Inner`). `TestFundingIsAnsweredHoweverManyShardsThereAre` has 17 shards.
- **Three authorities that each lack a worker.** Every shard still had five holders, but only four authorities could answer. One that lacks a shard now waits 2 s, so that others may answer first, and then leaves every new trade in doubt.
  That can only raise `short`. The test is `TestFundingIsAnsweredWhileThreeAuthoritiesEachLackAWorker`.

Both tests passed five times, and once with the race detector in every node. An earlier run with the detector reached the reader's own time limit before either had ended.
Its logs show a host so loaded that an empty cycle took 34 s, and workers that had been killed only seconds before the limit.

The rest was by reading.

- No way was found to make `short` too low. An outlook that stops at a mandate or a name which its council lacks stops only beyond the height of the read's batches.
- The call takes the same auth token as `GetUnsettled`, answers members only, and names only the caller's own limits or a full total. It changes nothing, so a replay is one more read.
- Netting works on copies of the sums that an outlook copies, so the two do not race.

A third reader tried those two fixes, and settled two matters that the second had left. It found no way to make `short` too low.

- **Waiting calls kept other reads out** (by test). A call took a 32nd of the read limiter while it waited: 1 s for a batch that does not exist, and 2 s for netting or for a shard that is away.
  So a few members could fill that limiter at little cost, and 600 honest ones would have taken turns for tens of seconds. The call now has a limiter of its own, for 1,024 calls, so all wait together.
  In test/hostile, `TestCallsThatWaitForOverrunsKeepNobodyOut` makes 64 such calls. Without the fix, 26 got `RETRY_LATER`.
  A member may have 8 calls in, as before. A league of over a hundred can fill the new limiter, and keeps only this call waiting. Each of its calls asks a shard 50 times a second, which is less than it could ask for itself.
- **Ledgers that lag a commit** (by reading). The SDK's three reads could all be over before the ledgers had applied the commit, and `short` was then too high.
  If two overtaken reads begin at the same cycle, it now waits 2 s before the third (`TestFundingGivesTheLedgersTimeToApplyACommit`, which fails without the pause). A liar can cause that pause, but only for a member with a trade in doubt.
  A stalled ledger must not stop the read, so after a longer lag `short` is still too high. B3 holds, since that is enough, and the answer now says so: see [edge-funding-doubt-untold](edge-funding-doubt-untold.md).
- **Two faulty authorities, in a halt** (by test). In test/office, `TestFundingAsksForEnoughWhileTwoAuthoritiesAreSilentDownOrLying` freezes two, kills them, and then has two of the other five hide an overrun. It fails if the SDK wants four doubts.
  In runs that were not kept as tests, two liars could not raise `short` with a false commit, a false overrun or a doubt of everything. With a frozen worker at each of three authorities, the read took 12 s and was right.
- **`apiserver.Inner`** (by reading). No request can reach it but through this call. Each inner call takes room like any other, one at a time, and the outer call keeps its place and its memory throughout.
- **Races.** The second reader's two tests expect the same whether or not the trade is in doubt, and wait for nothing but the answer. They and the two new tests on real processes passed twice on four cores, beside eight busy loops.
  One later run of 18 cluster tests, on cores shared with the linters and another suite, reached the reader's own limit of 200 s and left no output, so its cause is not shown. The same tests then passed in 100 s.

A fourth reader tried the new limiter and the pause, and broke neither.

- **A flood** (by a test that was not kept). On four shared cores, 200 members each kept 8 calls for a batch that does not exist at one authority, which overfills the limiter.
  For 7 s, honest calls of `GetOverruns`, `GetLastBatch` and `Submit` were never refused, the slowest took 0.35 s, and no cut-off was missed. When the same league called `GetLastBatch` itself, the slowest took 0.64 s.
  The shards were in the council's process. A flood that is relayed to workers was not tried.
- **The limits in PROMISES.md** (by reading). They are the code's. As in every limiter, small calls may add half to the 1,024.
- **The pause** (by test). It ends with its context, and the caller then gets the second read, which asks for enough. `TestFundingWaitsForTheLedgersNoLongerThanItsContextLasts` fails if the pause ignores the context.
- **Races.** The SDK's and the authority's packages passed with `-race -short`, and `TestCallsThatWaitForOverrunsKeepNobodyOut` with the detector in every node.

## Cures that were weighed

The SDK could suspect a venue whenever its own sum is above what the authorities have admitted. But the two are read at different moments, so a new trade would hide the difference, and a commit would feign one.
