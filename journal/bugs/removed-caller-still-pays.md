# removed-caller-still-pays: a removed caller could still approve and pay

Found by the review of 0856bba. It sent a call's headers, was removed, and then sent the body.

- **Cause.** Callers were checked before the body was read.
- **Fix.** The transaction that records an instruction or a decision checks the caller again. A read checks once its request has come.
- **Cost.** One query in each such transaction.
- **Test.** `TestACallerWhoIsRemovedDuringItsCallDoesNothing`.
