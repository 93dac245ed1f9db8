# check-6: a cancellation was saved for a suspended venue, and counted against its parties' dated limit

## How it showed

In a client's record, a cancellation that came before its venue's trade was saved though the venue was suspended. In that cycle a part of another trade was rejected as `DATED_LIMIT`, with 11 of 12 of the member's own open.

## Cause

A cancellation that overtakes its trade saves the trade as one that both parties signed. So the shard skipped the check of the venue's suspension, and the council counted the trade among the parties' open dated ones, though it is never open.

## Fix

The suspension refuses any new trade that names the venue. A run of a contribution says whether cancellations saved its dated obligations, and the council counts those against no limit. That holds for trades without a venue too.

## Tests

`TestACancellationSavesNoTradeOfASuspendedVenue` got an acknowledgement before the fix. `TestACancellationThatOvertakesADatedTradeTakesNobodysRoom` got `DATED_LIMIT` for the member's only open trade. They replay the two things that the record showed.

## Cost

A run in a chunk has one more byte. A cancellation that a suspension refuses must be sent again after the reinstatement, as for a suspended member.

## The attempt to break it

A second reader tried, by reading, to have a dated obligation saved by a cancellation, and so counted against no limit, and yet not cancelled: through a replaced key, the limit of cancellations, or a restart. None of those can refuse the cancellation once the trade is saved. Nothing was found.
