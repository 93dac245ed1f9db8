# audit-export-cut-short: one liar and one laggard could make an export end too early

## How it showed

A quorum of a ledger had two audit records. A Byzantine replica said that it had one, and would sign no more. An honest one lagged for ten seconds. The export ended after the first record, and reported success.
Such a part lacks receipts that the council has, so a sound history fails its audit. A whole export would also have replaced the last good one.

## Cause

When no quorum signed the longest length that a quorum had reported, the export took the next longest, as if the first must have been a lie.

## Fix

It has only a length signed that a quorum's reports do not exceed. If that fails, it asks all nodes for their lengths, and tries again.

That left a case of shards, which is [audit-lagging-shard-shortens-export](audit-lagging-shard-shortens-export.md).

## Tests

client: `TestALiarAndALaggardCannotShortenAnExport`, which is long, printed `the export has 1 of the 2 audit records that a quorum had`.

## Cost

After a false length, an export waits up to ten seconds more for nodes that are down. It now needs a quorum that does not overstate its length, where a liar's signature could complete one before.

## The attempt to break it

A second reader went through the loop by reading, with liars who overstate or understate, nodes that are down, and a seat that changes hands between two calls. With an honest quorum running, the second try has a length that the quorum has.
The case of shards could fail a sound history, so it was fixed. Exports were then run on real processes, beside liars, a corrupt ledger and Byzantine workers, after handovers and with forgotten dates. All passed their audits as before.
