# two-confirmations-one-settlement: one settlement was confirmed under three references

Found by the review of 0856bba. 300 bonds were confirmed by sese.025, and 100 delivered. A `signed` trade and its countersigned copy, and a venue's trade given again with `venue` filled in, did the same.

- **Cause.** The network acknowledges a second row with a saved trade's id and terms as a retry. The gateway checked only whole trades against each other.
- **Fix.** One function, `ownerOf`, gives each saved trade to one instruction, by its terms and the network's record of the match. Every answer uses it. The others are `TRADE_REPEATED`.
- **Cost.** A member's whole trade needs one read after it is saved, and one before if its id has been used. At most 100 instructions may share an id.
- **Test.** `TestGateways/OneReferenceForATrade`, `TestAGatewayKeepsToTheFirmsIntent`.
