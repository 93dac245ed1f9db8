# recovery-cancels-signed-trade: a recovery that lost the end of a veto cancelled the later instruction

Found by the attempt to break [open-list-omits-lost](open-list-omits-lost.md)'s fix.

- **Cause.** An instruction that was signed never lifted a veto again.
- **Fix.** It does, unasked, if the network has lost the version that it replaced.
- **Cost.** None.
- **Test.** `TestATradeThatWasLetInAgainStaysSoAfterARecovery`.
