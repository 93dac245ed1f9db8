# longer-cycle-refuses-early: after a held cut lengthens the cycle, a row is too late too soon

- **Severity:** wrong answer
- **Who is affected:** Members that give `accept_by_ms`, if the cycle is lengthened just as an outage ends.
- **What happens:** A trade can be refused as `TOO_LATE` before its time, for at most 32 cycles. Nothing is saved.
- **What to do:** Sign the trade again with a later time.

## Record

**This bug is open.** The tenth hunt left it as a lead, and a test of a shard confirms it.

**How it shows.** An outage holds the first cycle's cut until the time of the seventh, and that cut enacts cycles ten times as long. A row that may be accepted until the second cut-off gets `TOO_LATE`, though that is yet to come.
So does any whose time is before the seventh's new cut-off. Nothing is saved, and the parties can sign a later time under the same identity.
By reading, a repair of the schedule does the same, if wrong clocks had told of an outage beyond their last cut.

**Cause.** The log names the time of an outage by a cycle's number, and the amendment gives that number a later time. Authorities name at most 32 cycles beyond the open one, which bounds how long this lasts.

**Fix.** None was built. These were weighed:

| option | verdict |
| --- | --- |
| The shard forgets the outage at the amendment | The council still has those cycles as covered, so no authority would tell of a second outage in them. A held cut would then accept rows after their time, which cannot be undone. And a claim that is ordered just after the cut brings the bug back. |
| Put such rows off | They would stay put off until their time had really passed. |
| The council and the audit forget it too, and the claim names its schedule | This should cure it. But every rule of waits and queues relies on a covered cycle staying so, and it changes what authorities sign. That is too much risk for a refusal that needs an outage at the very cut of such a motion. |

**Test.** `TestAHeldCutThatLengthensTheCycleMakesNoRowTooLate` is expected to fail.
