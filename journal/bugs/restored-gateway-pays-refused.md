# restored-gateway-pays-refused: after a restore, a refused payment was made beside its replacement

Found by the ninth hunt. Its payee had been admitted meanwhile.

- **Cause.** Only the folder [remembered the refusal](refused-payment-paid-on-repeat.md).
- **Fix.** Before it refuses a transfer or a reservation for an unknown name, the gateway uses up an id on its ledger that is made from the whole instruction. It reads that id before it pays, and then says `REFUSED_BEFORE`. To use up the reference itself would have refused a corrected name under it.
- **Cost.** Two reads before each payment with a name that the genesis lacks. It needs version 3.
- **Test.** `TestAReplayAfterARestoreDoesNothingNew`. It also sends a margin again after its draw, a lead of the eighth hunt: that was no bug, since the council answers an id once.
