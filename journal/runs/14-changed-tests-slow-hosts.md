# Tests that took a quick host for granted

CI failed on 90878896, on a host that took 478 s over the quick tests, where a quiet one takes 101. Each test below was wrong about the product on such a host, and was replaced.

| test | what it assumed | what it does now |
| --- | --- | --- |
| `TestScripts/members` and `shaping` | A short trade is carried just three times. From version 2 a late cycle uses up no try, and two of the 500 ms cycles were late. | It asks `korvane cycle` about each cycle that carried the trade, and wants just three that were on time. |
| `TestSlowHandlerKeepsItsConnectionAndTheQueueIsBounded` | A link is replaced only because of its handler. A host that holds up an echo for 0.4 s has it replaced too, by design. | The same steps, on a fake clock and connections in memory. |
| `TestTheConsoleSaysWhatItDoesNotKnow` | Cycle 290 is still among the last 288 when the cluster has caught up. On a slow host it had left the list by then. | It waits until the newest listed cycle is 290 or later. |

Before that, on 471b8b50 and with 65% of the host's time stolen, `TestScripts/sides` ran out of time and test/settlement saw no abort.

**A reviewer's verdict: both are as strict.** With no late cycle the scripts demand what they did, and also that no cycle is listed twice. They trust the council's word that a cycle was late.
Once the score of late commits is full, a late cycle does use up a try, so a host that is late for that long would still fail them.
The transport's test keeps its load, bound, wait and assertions. It no longer meets the kernel's socket buffers, but a buffer of 1 MiB blocks the sender likewise.

`TestWorkersFollowAHandover` crashed on a nil proof once the replay's client built proofs on demand. It and `wantAnswer` now call `BuildProof`, and assert the same.

**A second reviewer's verdict, by reading alone.** The console's test is as strict, with the same patience. Its old wait was also met by "290" in any column.
The two uses of `BuildProof` are as strict, since it returns nil for an answer without a proof.

**CI's folders in memory are not as strict.** No assertion, limit or seed changes, and internal/storage keeps the real disk in the quick and race stages.
But it changes the timing of the fault tests that use the host's disk: a sync now takes no time, so a kill hardly ever lands within one, and no queue builds up behind it.
It was done because clusters fell behind on a slow disk, and it does not mend that. So a pass with folders in memory says nothing of real syncs.
Tests that bring their own disk still lose what was not synced. `.ci/run` never removes its folder, so whatever a test leaves there stays in memory.
