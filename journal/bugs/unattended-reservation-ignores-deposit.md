# unattended-reservation-ignores-deposit: without a reminder, a deposit ends no reservation's wait

- **Severity:** delay
- **Who is affected:** Members whose reservation waits for a cycle's lock after the call has ended.
- **What happens:** A deposit does not end the wait. It lasts until the lock ends, for up to ten minutes. Nothing is lost.
- **What to do:** Repeat the reservation after the deposit.

## Record

It is what is left of [blocked-reservation-ignores-deposit](blocked-reservation-ignores-deposit.md), and is open.

- **Cause.** Only a call that waits sends a reminder. The council itself hears of no deposit.
- **Fix.** None. A timer in the council would add to both logs for as long as an outage lasts. The ledger keeps nothing of a blocked reservation, and sends receipts only for instructions, so to have it tell of a deposit needs new replicated state and a new message. Only the member can sign a reminder, so the payer cannot send one. None of these was built.
- **Cost.** The wait lasts until a repeat, or until the attempt's deadline, which grows to ten minutes. Nothing is lost.
- **Test.** `TestADepositAloneEndsTheWaitOfAReservation`, expected to fail.
