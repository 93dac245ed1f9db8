# sweep-vetoes-later-trade: after a recovery, the gateway vetoed a trade that another desk had let in

Found by the attempt to break [open-list-omits-lost](open-list-omits-lost.md)'s fix, which brought it in.

- **Cause.** It vetoed again unless its veto was still in force.
- **Fix.** An instruction that has had a veto in its name needs no second.
- **Cost.** None.
- **Test.** `TestATradeThatWasLetInAgainStaysSoAfterARecovery`.
