# side-sent-after-its-cancellation: a side was first sent after its cancellation was recorded

Found by the seventh hunt. Both were `unknown` in an outage, and were repeated in one call. The trade settled.

- **Cause.** A cancellation stopped only what awaited approval or was withheld.
- **Fix.** It stops whatever the network is not known to have, in the transaction that records it.
- **Cost.** None.
- **Test.** `TestACancelledTradeIsNotSentByItsRepeat`.
