# sweep-lifts-later-veto: after a recovery, the gateway lifted another desk's later veto

Found by the attempt to break [recovery-cancels-signed-trade](recovery-cancels-signed-trade.md)'s fix, which brought it in.

- **Cause.** It lifted any veto once after each recovery.
- **Fix.** It notes the version that it replaces, and lifts again only if the network is not past that.
- **Cost.** A sync for each lift.
- **Test.** `TestATradeThatWasLetInAgainStaysSoAfterARecovery`.
