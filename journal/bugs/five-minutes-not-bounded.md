# five-minutes-not-bounded: nothing holds a cycle to the brief's five minutes

**This bug is open.** The review of 0856bba found it in the documents and the journal.

Each missed deadline or halt begins the three attempts again, with a new budget for netting, and the deadline doubles. Five in a row take 310 s.

No fix was built. By reading, the count cannot simply be kept. The third attempt cannot fail only because it is fitted inside cover that the ledgers hold, and a deadline lets that go, so that one ledger is not left locked while the other is away.
The five minutes also need [large books](large-books-net-for-minutes.md) to be bounded, so they are not promised.

`TestACycleEndsWithinFiveMinutesThoughALedgerIsSlow` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That netting's budget outlasts a deadline or a halt.** Each starts the count of three attempts again, and the budget with it.
