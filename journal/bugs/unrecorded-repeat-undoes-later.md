# unrecorded-repeat-undoes-later: a revocation from an outage ended a later mandate

Found by the review of 0856bba. It was answered `unknown`, was in no list, and its repeat was taken as new.

- **Cause.** An instruction was recorded only once the network had given its number.
- **Fix.** It is recorded first. The one exception names a security that the gateway has not heard of, in an outage, since it cannot be counted against the sums.
- **Cost.** See [the design](../85-gateway-truth.md) for a word whose order against another desk's is not known.
- **Test.** `TestAnOutageLosesNoPlaceInTheOrder`, `TestAGatewayKeepsToTheFirmsIntent`.
