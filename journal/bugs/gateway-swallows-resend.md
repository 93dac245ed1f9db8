# gateway-swallows-resend: after a recovery, a resent instruction was called saved and not sent

Found by the review of 0856bba. The payment and the side stayed lost.

- **Cause.** A stored result was returned for good.
- **Fix.** Each result has the epoch of the last recovery before it. After a later one of its group, `Find` says `unknown` unless the network shows it, and a repeat sends it again.
- **Cost.** A row for each result, on a network that has been recovered.
- **Test.** `TestWhatWasSavedBeforeARecoveryIsSentAgain`.
