# workers-outage-unmeasured: an outage of workers alone is not measured

The attempt to break [the rules for outages](../86-measuring-outages.md) found it.

## How it showed

Three authorities' workers were paused for 4 s across a cut-off. Two cycles' trades came in one, and the second was rejected as `OVER_MANDATE`.

## Cause

A pulse tells only of the council process and its log.

## Fix

**There is none yet.** Pulses must name the shards that work, and each needs a quorum of its own. One flag for all would call the service away for good while three authorities lack different shards.

## Tests

None. On real processes a busy host disturbs cycles by itself, so a test would not always fail.
