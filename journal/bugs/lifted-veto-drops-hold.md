# lifted-veto-drops-hold: a veto and its end dropped a hold on arrival

Found by the attempt to break the fixes to 761de822. A desk held a signed trade ahead. The gateway cancelled it and instructed it again, and it arrived with no hold. Nor could it be held ahead again.

- **Cause.** Holds and vetoes shared one line of versions, so each replaced the other. The first answer was only a warning.
- **Fix.** A hold on arrival has its own record, which no veto touches.
- **Cost.** One more lookup for each signer of a trade that has a proviso. Such a hold can be released only once the trade is saved.
- **Test.** `TestAHoldOnArrivalOutlastsAVeto`.
