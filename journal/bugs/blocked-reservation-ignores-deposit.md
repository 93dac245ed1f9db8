# blocked-reservation-ignores-deposit: a deposit did not end a reservation's wait for a lock

It was what was left of [blocked-payment-cannot-end](blocked-payment-cannot-end.md). While the other ledger was away, the wait lasted until the next deadline, which grows to ten minutes.

- **Cause.** The council keeps the waiting request, and hears of no deposit between balance checks.
- **Fix.** In version 3 a member's [reminder](../../spec/ledgers.md#waiting-for-a-lock) has its waiting reservations tried again, in order of arrival. A call of the SDK that waits reads the account every 2 s, and sends one once it has twice seen enough.
- **Rejected.** A timer in the council would add to both logs for as long as an outage lasts. To act on a repeat of the request itself would let any holder of its bytes spend the member's quota. A reminder has its own id, so it acts once.
- **Cost.** One request of the member's quota, and one for each try. A block with a reminder makes one pass through the queue. A reservation whose caller has gone [still waits](unattended-reservation-ignores-deposit.md).
- **Tests.** `TestADepositEndsTheWaitOfAReservation`, `TestEachTryThatAReminderCausesSpendsTheQuota`, and on real processes `TestADepositEndsAReservationsWaitWhileTheLockLasts`.
