# known-10: a false `backlog_ms` took nearly all of an authority's intake

## How it showed

For two minutes after any restart, a member that reported an old backlog was served 156,032 rows to an honest dealer's 3,968. A venue that did so left the dealer none.

## Cause

The fair queue multiplied a caller's weight by up to 32 on its own word.

## Fix

The weight is gone. `backlog_ms` is only shown to operators. PROMISES.md also said that a venue gets one share in one place, and 32 in another. It gets 32.

## Tests

`TestAFalseBacklogWinsNoLargerShare` goes through the queue's own entry, after a start, later, and after an outage. It replaces `TestAReportedWaitCountsOnlyJustAfterAnOutage`, which demanded that the false wait wins.

## Cost

After an outage the largest member no longer gets ahead, so its backlog may take up to twice as long to drain as the outage lasted. [Entry 43](../43-flow-control.md) had not shown the weight to be better. The figures for power cuts in PERFORMANCE.md were measured with it.

## The attempt to break it

A second reader looked, by reading, for any other word of the caller's that reaches the fair queue. `backlog_ms` and `backlog_rows` go only to the meter, `only_if_prompt` can only get a call refused, and a venue's weight comes from the rules. Nothing was found.
