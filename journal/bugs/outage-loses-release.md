# outage-loses-release: a release that an outage pushed past the last cut came too late

The attempt to break [the rules for outages](../86-measuring-outages.md) found it.

## How it showed

By reading: a short outage across a trade's last cut-off holds up the release of its hold, or the purchase that covers it. The trade was rejected after the wait.

## Cause

A waiting cycle keeps its cut, so only deposits could still help.

## Fix

If the outage reaches into the next cycle, the wait lasts until that is cut. The cycle is then late and spares the trade, and the next has the release. That costs a cycle's wait, however short the outage. [Last days](outage-at-last-cut.md) are not helped.

## Tests

`TestWhatAnOutagePushesPastTheLastCutStillCounts`.
