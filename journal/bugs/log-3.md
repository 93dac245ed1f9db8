# log-3: a call for a block that did not exist yet held up the call for the real one

## How it showed

One Byzantine replica told a victim that it was ahead, and dripped padding in reply to each call. Each of its turns then cost the group 4.4 s.

## Cause

A lone claimant is asked even while it is demoted, as it must be for a decision that only one node saw. While that call made progress, nobody else was asked.

## Fix

A call that was opened when at most f members claimed the block holds up no other. The first good answer still cancels it.

## Tests

`TestACallForABlockThatDidNotExistHoldsUpNoOther` is the first case. It printed `24 small entries took 18.065s`, and now passes.

## Cost

A block may come twice, if an honest peer claims it 20 ms before the others do.

## The attempt to break it

By reading only. A second reader checked that a liar cannot have a call for a block that does not exist counted as awaited (that takes an honest claimant), and that such calls stay at one for each peer. Nothing was found.
