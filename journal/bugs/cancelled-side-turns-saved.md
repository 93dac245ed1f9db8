# cancelled-side-turns-saved: a side that was called cancelled was later called saved

Found by the ninth hunt. It had arrived between the gateway's read and its withdrawal.

- **Cause.** `Find` corrected every ended entry whose side the network had had.
- **Fix.** A side that the network shows as withdrawn stays cancelled or declined.
- **Cost.** None.
- **Test.** `TestASideThatArrivedJustBeforeItsWithdrawalStaysCancelled`.
