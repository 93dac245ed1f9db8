# sweep-skips-unread-payments: a payment that a recovery had lost was never listed, if its ledger paused during the sweep

Found by the tenth hunt. `ListOpen` was empty, and did not say `incomplete`.

- **Cause.** A read that failed gave `unknown`, as does a payment that is under way. The sweep took both for not lost, and marked the page as done.
- **Fix.** What the network has answered, but not decided, has the reason `UNDECIDED`. Any other `unknown` fails the page, which is read again. So does a mandate that could not be read, which had been listed as lost.
- **Cost.** None.
- **Test.** `TestTheSweepPassesNoPaymentThatItCouldNotRead`.
