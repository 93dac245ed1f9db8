# held-cut-outlasts-accept-by: a held cut took rows after their time for acceptance

The eighth hunt left it as a lead, and a test of the shard showed it. It came with the fix of [outage-at-last-cut](outage-at-last-cut.md).

- **How it showed.** A row whose `accept_by_ms` was cycle 1's cut-off was saved in the time of cycle 2, against D3.
- **Cause.** A shard went by the open cycle's cut-off, which a held cut leaves behind.
- **Fix.** It goes by the last cycle in which the log has the service away, if that is later. That claim reaches only 32 cycles past the open one, so from there on such rows are put off until the cuts.
- **Cost.** After so long an outage, a row with a time for acceptance cannot use a held cut.
- **Test.** `TestAHeldCutTakesNoRowAfterItsTimeForAcceptance`. The audit holds each shard to the same time.
