# reminder-releases-reservation: a reminder could release a member's reservation of one unit in its own favour

Found by the attempt to break [blocked-reservation-ignores-deposit](blocked-reservation-ignores-deposit.md)'s fix, which brought it in.

- **Cause.** A reminder is a release of 1 in the member's own name. For such a reservation, whose wait had just ended, that was a true release.
- **Fix.** Its amount always differs from the reservation's.
- **Cost.** None. A reminder has the same size and path as before.
- **Test.** `TestAReminderReleasesNothing`.
