# held-cut-costs-a-try: a trade that is saved while a cut is held can lose time to fund

`TestAnOutageCostsNoTradeAndPassesNoMandate` found it, in one of 240 stories. By reading, it came with the fix of [outage-at-last-cut](outage-at-last-cut.md).

## How it showed

An outage ended within cycle 15, whose cut was then held. A short trade that was sent in the time of cycle 16 was rejected in that cycle. Without the outage it settled in cycle 17.

## Cause

This is by reading. It was saved for cycle 15, so its tries end a cycle early. The council allows for that only if the outage touched the next cycle too.

## Fix

**There is none yet.** The authorities could tell the log that a held cut has touched the cycle after it.

## Tests

`TestATradeThatIsSavedWhileACutIsHeldKeepsItsTime` is expected to fail.
