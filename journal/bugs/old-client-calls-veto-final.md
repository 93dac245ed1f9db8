# old-client-calls-veto-final: 0856bba's gateway called a vetoed trade refused for good, and it settled

Found by the attempt to break the fixes to 761de822. The fix of [restored-gateway-cancels-signed-trade](restored-gateway-cancels-signed-trade.md) brought it in.

- **Cause.** Older clients take a reason that they do not know for final.
- **Fix.** A shard answers a vetoed trade with `NOT_SAVED`, which they hold provisional. The SDK names it `VETOED`.
- **Cost.** An older client gives the advice for `NOT_SAVED`, which speaks of sides.
- **Test.** The tests in internal/core/intake/proviso_test.go. Only the finder's script runs the old program.
