# outage-revocation-ends-later-mandate: a revocation from an outage ends another desk's later mandate

Open. Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). A revocation is recorded while no authority answers. The firm then gives a mandate on the command line, and the repeat ends that.
A mandate that a restored folder has forgotten fares the same.

- **Cause.** A mandate has no time, and the gateway could not read the last number. So it sees the same whether that mandate came before the outage or after.
- **Why it stays.** To spare it would leave live a mandate that the firm had revoked. A cure needs the network to tell when each came into force.
- **Test.** `TestARevocationFromAnOutageSparesAnotherDesksLaterMandate`, which is expected to fail.
