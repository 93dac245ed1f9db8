# outage-revocation-ends-later-mandate: a revocation from an outage ends another desk's later mandate

- **Severity:** wrong answer
- **Who is affected:** Members that revoke a mandate at a gateway during an outage, and then give a new one by other means.
- **What happens:** The repeated revocation can end the later mandate, if both fall in one cycle and three authorities cannot say which came first.
- **What to do:** Read the mandate after the outage, and give it again.

## Record

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). A revocation is recorded while no authority answers. The firm then gives a mandate on the command line, and the repeat ends that.
A mandate that a restored folder has forgotten fares the same.

- **Cause.** A mandate has no time, and the gateway could not read the last number. So it sees the same whether that mandate came before the outage or after.
- **Fix.** Each authority says how long ago it first saw a mandate, or else when the mandate's cycle opened. If five lacked it when the revocation was recorded, it had not been acknowledged then, and the revocation is `OVERTAKEN`. An authority keeps those times in the file `mandate-ages`, so a restart loses none. See [the design](../89-vetoes-and-repeats.md).
- **Cost.** One read in such a repeat, and a synced write before the answer to a mandate.
- **Still open.** Without that evidence the revocation still goes ahead: if both came in one cycle, and fewer than five of the authorities that saw the mandate come can answer.
  One that was down cannot vouch for that time, since on an old disk it would say the same. With fewer than five, two liars and a laggard could have a revocation refused, which is worse.
  By reading, an authority also cannot date a mandate that is in its first reading after a start, or one whose write took over a second and was cut off by a restart.
  `TestARevocationFromAnOutageSparesALaterMandateThatOnlyFourCanDate` is expected to fail.
- **Tests.** `TestARevocationFromAnOutageSparesOnlyAnotherDesksLaterMandate`, `TestARevocationFromAnOutageSparesALaterMandateAfterARestart` and `TestTheAgeOfAMandateOutlastsARestart`.
