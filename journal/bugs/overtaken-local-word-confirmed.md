# overtaken-local-word-confirmed: a hold that a later release had overtaken was answered "It cannot settle"

Found by the review of 761de822. The hold was given in an outage, while its side awaited approval.

- **Cause.** A word on an unsent instruction was not held against the firm's later words.
- **Fix.** It is, and is then `OVERTAKEN`. A release keeps its result if the later hold came too late.
- **Cost.** One more read of the folder.
- **Test.** `TestAHoldFromAnOutageYieldsToALaterRelease`.
