# audit-mandate-of-a-former-key: a history passed in which a venue traded under a mandate that had ended with its key

## How it showed

A bug was planted in every node and in the audit's state machines: a mandate stayed live after its member's key was replaced. The venue's trades settled, and the audit passed.
AUDIT.md says that the audit's own books show that a venue's trade is saved only under both parties' mandates, and V1 that a new key ends the mandates of the old one. No real node has this bug.

## Cause

The audit's book of mandates knew of revocations, but not of keys.

## Fix

A shard's audit notes the configuration version in which each mandate was given. Both parties to a venue's new trade must have the same keys in its cycle.

## Test

A case of `TestBugsThatAllNodesShareAreCaught`, on `TestAHistoryWithAMandateOfAFormerKeyPasses`, printed `the audit does not say so`.
The planted bug was caught in 9 of 10 mixed histories, and changed nothing in the other. Without it, 60 mixed histories pass, which put cuts, new keys, mandates and trades in one block.

## Cost

One number in memory for each mandate, and two look-ups for each of a venue's trades. No format changed.

## The attempt to break it

Nothing was found. By test, 400 histories passed that often put a new key, its cut, mandates and trades in one block, in any order. Each also passed with its audit logs ending at 8 sets of random moments.
By reading, a member cannot go back to a former key, since no key may be used twice. So the audit's comparison of two keys agrees with the shard's rule. A repair changes the configuration version within a cycle, but no key.
