# audit-takes-netting-excuses: the audit took netting's excuses on trust

The review of 0856bba found it.

## How it showed

Five authorities could record an unfair choice, name a spender or a mended bug, and pass the audit.

## Cause

The audit did not repeat the search.

## Fix

From version 3 it repeats the search, with the drafts, for a choice that has an excuse. Unless that gives the very same choice, the audit fails. Urgent exchanges are no excuse any more.

## Cost

Such a cycle costs the audit what it cost a node. Later releases must keep version 3's search, as they do version 1's. The bound on the value is still taken on trust.

## Tests

`TestAFalseExcuseFailsTheAudit` and `TestATrueExcusePassesTheAudit`.

## From version 4

The audit [lists an excuse and takes it on trust](../110-the-ground-of-version-4.md) again, so that netting can change between releases.
