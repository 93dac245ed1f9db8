# outage-revocation-ends-later-mandate: a revocation from an outage ends another desk's later mandate

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). A revocation is recorded while no authority answers. The firm then gives a mandate on the command line, and the repeat ends that.
A mandate that a restored folder has forgotten fares the same.

- **Cause.** A mandate has no time, and the gateway could not read the last number. So it sees the same whether that mandate came before the outage or after.
- **First fix.** Each authority kept the time at which it first saw a mandate, in a file. That failed if three authorities had been down as the mandate came, had just started, or were away at the repeat, since one that was down cannot vouch for that time.
- **Fix.** From version 4 a mandate signs the time at which the firm decided on it, and every authority works its age out from that. The revocation is `OVERTAKEN` if five call the mandate younger. The file and its 171 lines are gone.
  The SDK signs no later time than the authorities' clocks show, or a desk with a fast clock would shield its mandate from a revocation.
- **Cost.** A mandate without a time, as 68e3ceba's programs sign and as all are before the switch, is dated only by its cycle. A late revocation ends one of its own cycle, which is the safe side.
- **Tests.** `TestARevocationFromAnOutageSparesOnlyAnotherDesksLaterMandate`, `TestARevocationFromAnOutageSparesALaterMandateAfterARestart`, `TestARevocationFromAnOutageSparesALaterMandateThatOnlyFourSawCome` and `TestAMandateIsAsOldAsTheTimeThatItSigns`.
