# held-cut-costs-a-try: a trade that is saved while a cut is held can lose time to fund

`TestAnOutageCostsNoTradeAndPassesNoMandate` found it, in one of 240 stories. By reading, it came with the fix of [outage-at-last-cut](outage-at-last-cut.md).

## How it showed

An outage ended within cycle 15, whose cut was then held. A short trade that was sent in the time of cycle 16 was rejected in that cycle. Without the outage it settled in cycle 17.

## Cause

It was saved for cycle 15, so its tries ended a cycle early. The council allows for that only if the outage touched the next cycle too, and nothing told it that a held cut had.

## Fix

An authority that has held a cut for a second tells the log that the service is away in the cycle whose time it is. Any other joins in once three have, since three can hold a cut ([entry 96](../96-room-behind-a-backlog.md#held-cuts)).

## Cost

If a trade is still short on its last try after a held cut, its cycle can now be final a whole cycle later.

## Tests

`TestAHeldCutIsToldAsAnOutageOfTheNextCycle`, which failed first. `TestATradeThatIsSavedWhileACutIsHeldKeepsItsTime` is the story, whose stand-in for the authorities now says the same.
