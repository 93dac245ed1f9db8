# blocked-reservation-ignores-deposit: a deposit does not end a reservation's wait for a lock

It is what is left of [blocked-payment-cannot-end](blocked-payment-cannot-end.md), and is open.

- **Cause.** The council keeps the waiting request, and hears of no deposit between balance checks.
- **Fix.** None yet. The council would have to try the request again without a certificate, and each try is an instruction that both logs keep. A member can take the request back, and make it anew.
- **Cost.** The wait lasts until the lock's certificate. Nothing is lost.
- **Test.** `TestADepositEndsTheWaitOfAReservation`, expected to fail.
