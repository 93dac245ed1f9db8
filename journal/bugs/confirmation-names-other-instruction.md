# confirmation-names-other-instruction: a statement confirmed the reference of an unmatched side

Found by the seventh hunt. A whole trade's id was the counterparty's reference, and equal to one of the firm's.

- **Cause.** Statements put the trade id where the owner's reference belongs, and the gateway did not look its own up.
- **Fix.** A gateway's sese.024 and sese.025 have the owner's reference. A trade with no owner has `NONREF` if its id is another instruction's reference. `korvane statement` knows no references, and still gives the trade id.
- **Cost.** A lookup for each such outcome.
- **Test.** `TestGateways/OneReferenceForATrade`.
