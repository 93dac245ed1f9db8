# hold-of-ended-draw-stays-unknown: the hold of an unsent draw was `unknown` for good, once its reservation had ended

Found by the eleventh hunt. Nothing was lost.

- **Cause.** No read tells which draw has ended a reservation, and the hold took that doubt for its own result.
- **Fix.** It is `noted`, and its advice has the doubt.
- **Cost.** None.
- **Test.** `TestReplays/ADrawIsHeldThoughItsReservationHasEnded`.
