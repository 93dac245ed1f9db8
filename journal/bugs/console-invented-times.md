# console-invented-times: an authority reported its own pause as the cycles' finality

Fixed. Found in a browser, in the review of 0856bba.

## How it showed

"Final after 18 s" for a cycle that took 83 ms, and a p99 of 19 s. `finality_seconds` and the log had the same figures. An authority that had been cut off did the same.

## Cause

Times were kept while the signing guard was open, and that never closes again once a node has caught up.

## Fix

`Health.Witnessed` gives a time only if, for the last 1.5 s, the node has never stood still or trailed its peers for half a second, and has heard a quorum. Every other step has no time.
Peers' progress counts only as far as more report it than can lie.

Blocks have no agreed time, and the ledgers' agreed times of finality cannot be read with a watch key. So these times are shown as unknown, and not taken from history.

## Cost

A pause of up to half a second is still in the figures. Cycles that settle in the first 1.5 s after the whole council's return are not timed, nor are those that an authority nets over half a second more slowly than three others.

## Tests

`TestAnAuthoritysOwnAbsenceIsInNoFigure` saw steps dated 4 s after finality before the fix. `TestANodeTrustsItsTimesOnlyWhileItKeepsUp` has the rule.
`TestATimelineOutlastsARestart` took the first cycle after the start, which is no longer timed. It now takes the fifth in a row that is, and asserts the same.
