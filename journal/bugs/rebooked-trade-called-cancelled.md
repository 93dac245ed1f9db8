# rebooked-trade-called-cancelled: a refused trade that was booked anew was called cancelled

Found by the attempt to break [restored-gateway-sends-refused-side](restored-gateway-sends-refused-side.md)'s fix, which brought it in.

- **Cause.** The veto of the refused trade also kept out its replacement, which had the same trade id.
- **Fix.** That part was undone. A refusal now [leaves a note](replay-of-what-left-no-trace.md) instead.
- **Cost.** None.
- **Test.** `TestARefusedTradeThatIsBookedAnewIsNotCancelled`.
