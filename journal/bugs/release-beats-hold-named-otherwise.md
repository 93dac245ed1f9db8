# release-beats-hold-named-otherwise: an old release overtook a hold that named the trade by its id

Found by the review of 0856bba. Both were provisional, and were repeated in order. The trade settled.

- **Cause.** A change's key depended on the form of its target.
- **Fix.** `overruled` resolves later changes as it does this one, and compares what they are about.
- **Cost.** A repeat reads the later changes of its trade. By a pair's id it reads all later changes that have a reference.
- **Test.** `TestAGatewayKeepsToTheFirmsIntent`.
