# audit-transaction-applied-twice: a history passed in which one signed mint was applied twice

## How it showed

A bug was planted in every node and in the audit's state machines: a ledger took the retry of a ledger transaction for a new one. A mint of 1,000 was sent twice, and the audit passed with a supply of 2,000.
AUDIT.md says that the audit's own books show that every supply is what was minted less what was burnt. No real node has this bug.

## Cause

The audit booked a ledger transaction whenever the ledger said that it had applied it in that block, and remembered it only for the block.
The archive refuses a second answer under one id, but only while the first is still in memory. So a short history failed, and a long one would not.

## Fix

The audit keeps a record of its own for each ledger transaction that was applied, and fails if one is applied again in a later block.

## Test

A case of `TestBugsThatAllNodesShareAreCaught`, on `TestAHistoryThatEndsWithAbortsPasses`, printed `the audit does not say so`. It has the audit write each record to disk at once, as a long history would in time.

## Cost

One look-up for each ledger transaction that was applied, and a record under `$TMPDIR` of its signer, its id and a height. No format changed.

## The attempt to break it

By test, the simulator's histories pass, as [audit-certificate-not-followed](audit-certificate-not-followed.md) tells. An audit of 200,000 mints took 12.5 MB under `$TMPDIR`, and one of 130,000 took 6.1 MB.
The heap stayed at about 55 MB in both. AUDIT.md had counted only obligations, and now asks for room for ledger transactions too.

By reading, a ledger never forgets an id, and the audit's record has the same signer and id as the ledger's. One that was refused, postponed or dropped with its key
gets no record, so it can be sent again. One that is applied twice in a single block is booked once, and the balances then differ.
The audit's own books do not show that a refusal is final, and AUDIT.md does not say that they do.
