# days-claim-during-repair: a day was claimed at its archiving though a blob of it was known to be lost

## How it showed

By reading, and then by a test. The scrub had found a batch of a recent day damaged, and was waiting for the peers, when that day was archived. The node then said that it had the whole day, and `may-destroy disk` counts on that.
It said the same of a day that was archived after a move had given up a garbled blob, and before the hourly scrub had looked for what was lost.

## Cause

A node entered each day in its list as it archived it, since it restores no checkpoint without the recent days. What the scrub knew of losses in those days was recorded nowhere.

## Fix

A day is not entered while the scrub is repairing it, nor between a move's loss and the end of the next whole round over the recent days. It is left to the scrub of archived days, which is started at once.
A loss that is found just after the day was archived takes it off the list.

These notes were at first only in memory: see [days-loss-forgotten](days-loss-forgotten.md).

## Tests

replica: `TestADayThatIsArchivedBeforeAKnownLossIsRepairedIsNotClaimed`. Before the fix both of its cases printed `the node says that it has the whole day`.

## Cost

A day that is archived within an hour or so of such a loss counts as missing until it has been read. No format changed.

## The attempt to break it

By test, a second reader restarted the node between the loss and the archiving, and the day was claimed. That is fixed in [days-loss-forgotten](days-loss-forgotten.md).
By reading, a loss during a round, and a day that is archived during its repair, are both handled.
