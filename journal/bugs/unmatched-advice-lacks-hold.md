# unmatched-advice-lacks-hold: `unmatched --out` left the hold out of a sese.024

Found by the review of 761de822. The gateway had it.

- **Cause.** The command passed no status.
- **Fix.** It passes the side's own hold.
- **Cost.** None.
- **Test.** `TestTheAdviceOfAnUnmatchedSideHasItsHold`.
