# five-minutes-not-bounded: deadlines alone could take a cycle past five minutes

The review of 0856bba found it.

## How it showed

Each missed deadline began the three attempts again, with a new budget for netting, and the deadline doubled. Five in a row took 310 s.

## Cause

A deadline did not tell a slow ledger from one that is away. It helps only with the second, by unlocking the other ledger.

## Fix

While pulses show both ledgers to be there, an authority says no second deadline until five minutes after the cycle's first attempt. So a slow ledger costs at most six attempts and two budgets in that time.
The count cannot simply be kept across a deadline: the third attempt is sure only inside cover, and a deadline lets that go.

## Cost

A corrupt ledger that sends pulses and no receipts keeps the other's lock for up to five minutes at once. Before, it had to miss five deadlines for that.

## Tests

`TestASlowLedgerCostsACycleOneDeadlineInFiveMinutes`. It replaces a test that added up five timeouts, whatever the clocks would have said.
