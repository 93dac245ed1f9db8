# hold-in-same-call-ignored: a call sent unheld what it also held

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). A transfer was paid.

- **Cause.** What fitted the daily sums no longer counted as unsent.
- **Fix.** It does, in the transaction that records it.
- **Cost.** None.
- **Test.** `TestAHoldAppliesToWhatItsCallWouldSend`.
