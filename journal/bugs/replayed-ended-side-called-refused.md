# replayed-ended-side-called-refused: after a restore, a side that had been saved and withdrawn was called refused

Seen by the tenth hunt. Its cancellation was then `NO_TRADE`. A side that another trade had ended was refused too.

- **Cause.** The network answers such a side as it does one that it never took.
- **Fix.** The gateway then reads the side. If the network has had it, it is `saved`, with the reason for its end, as `Find` says.
- **Cost.** A read for each side that is answered `SIDE_WITHDRAWN`, `SIDE_EXPIRED` or `CONFLICT`. It was not timed.
- **Tests.** `TestReplays/AWordSparesWhatFollowedIt`, which has no side that expires. `TestAReplayAfterARestoreDoesNothingNew` had expected the refusal.
