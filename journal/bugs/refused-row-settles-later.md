# refused-row-settles-later: a refused trade could not be cancelled, and settled beside its replacement

**Found by.** The review of 0856bba.

**How it showed.** A suspended venue's trade was refused, and so was its cancellation. The parties booked it themselves, the venue came back, and the buyer paid twice.

**Cause.** Whatever kept a trade from being saved kept its cancellation out too.

**Fix.** In version 3 both parties' cancellation is saved despite a venue's suspension, one party's, a delisting, or a trade date up to 400 days ahead. See [the design](../84-members-commands.md). A side that is refused as `BAD_MODIFICATION` could always be withdrawn. [One with a future date](future-side-matches-later.md) still cannot.

**Cost.** Two kinds of record, and one lookup for each batch. A batch with a date that has an early cancellation is screened twice.

**Tests.** `TestATradeThatABarRefusesCanBeCancelledForGood`, `TestATradeThatIsRefusedForAFutureDateCanBeCancelledForGood`, `TestScripts/suspendedvenue` and `TestScripts/outcomes`.
