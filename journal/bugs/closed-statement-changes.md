# closed-statement-changes: a closed period's confirmation changed after a later instruction

The review of 68e3ceba found it.

- **Cause.** `Gateway.nameInMessages` wrote `NONREF` for a trade id only if the folder had an entry with that name at the time of asking.
- **Fix.** That function is gone, since [no trade id stands in for a reference](confirmation-under-anothers-id.md).
- **What remains.** The test first showed one more change: a gateway that is given a whole trade which has settled already, with the same id and terms, takes it for that instruction's, and then confirms it under that reference. That is true, and the gateway cannot tell it from a retry. Comparing the instruction's time with the cycle's would give `NONREF` to the firm's own trades when a clock is wrong. The manual states the exception, with the gateway's BICs.
- **Test.** `TestGateways/OneReferenceForATrade`.
