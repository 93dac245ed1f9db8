# early-release-undoes-desks-hold: a release from before its trade undid another desk's later hold

Found by the review of 761de822. It had been `provisional`, and was repeated.

- **Cause.** It allowed for a first version in case the side came on hold, and the side had not.
- **Fix.** That is decided once the trade is saved, from the side itself. In version 3 a trade's status names that side, whichever desk sent it.
- **Cost.** One more read in a repeat that names a trade by its id, and a lookup in the status of a matched trade.
- **Test.** `TestGateways/ChangesKeepTheirOrder`.
