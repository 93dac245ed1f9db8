# audit-certificate-not-followed: a history passed in which the council or a ledger did not do what a certificate said

## How it showed

Each of these bugs was planted in every node and in the audit's state machines, and the audit passed. No real node has any of them.

- The council settled a cycle, and so told members that their trades had settled, but sent the ledgers an abort, or no certificate at all.
- A ledger answered an abort, and kept the lock.
- A ledger answered a reservation's release, and kept the amount reserved. That was noticed only if a later receipt had the account.
- A ledger took an abort for a commit, or ignored a commit. That was noticed only if the proposal had legs.

A1 says that a history which passes keeps promises 1 and 2, and AUDIT.md that the audit's own books show that each ledger follows each certificate.

## Cause

The audit checked what follows from each commit certificate, but not that the council settled nothing without one. For a ledger it believed the result in the receipt,
and compared only each account's total, which a lock does not change.

## Fix

After each block, the council and each ledger must have settled as many cycles as they have commit certificates, and a ledger may hold nothing for a proposal that has its certificate.
At the end, what each account has reserved must be the sum of its reservations that have no certificate.

## Test

Four cases of `TestBugsThatAllNodesShareAreCaught`, with `TestAHistoryThatEndsWithAbortsPasses`, printed `the audit does not say so`.
Eleven such planted bugs were also run on 8 histories of payments and reservations each. Each is now caught in every history whose end it changed.

## Cost

A few comparisons for each block, and one sum for each account that has had a reservation. No format changed.

## The attempt to break it

By test, no honest history failed. The simulator's logs were exported for 440 seeds, with Byzantine nodes, partitions, handovers, retired keys, wrong clocks, venues,
transactions and reservations that wait, and releases by motion. Each was audited three times: whole, with the logs ending at random moments, and so again but divided.
All 1,203 audits without a corrupt ledger passed. With one, the only findings were of receipts that its log does not explain.
A first trial also used the simulator's small pages of receipts. Those seeds failed at instruction 1, because the audit asks for pages of the real size, as every real node does.
Tests on real processes that end in an audit passed too, after a thief's reservations, changes of members, killed nodes and forgotten dates.

By reading, a ledger takes instructions only in turn, and the council puts each lock before its certificate. So an honest certificate that comes early, late or twice is never on an audit log out of place.

Two forged histories still passed. They are fixed in [audit-reservation-and-its-certificate](audit-reservation-and-its-certificate.md).
