# void-cancellation-called-saved: a request that a new key had voided was said to wait

Found by the seventh hunt. Both parties were told `saved`, and the trade settled.

- **Cause.** That a request is kept was stored as a lasting answer.
- **Fix.** Its repeat is always sent again, and `Find` says `unknown` once it has lapsed. A repeat of an unmatched side asks what has become of it.
- **Cost.** Those repeats use the network.
- **Test.** `TestAGatewayAfterANewKey`.
