# failing-called-pending: a failed trade was pending on the day after its date

Found by the review of 0856bba. Its sese.024 said `Pdg`.

- **Cause.** The advice went by the cycle of the trade's last change.
- **Fix.** It goes by the last committed cycle.
- **Cost.** One more read.
- **Test.** `TestATradeFailsOnceItsSettlementDateIsOver`.
