# Tests that were changed

A fault test that fails is a reason to fix the system. If the test itself is wrong, its replacement must be as strict,
and somebody who did not write the change checks that. This is that check, of every commit from `baseline` to 160b071
that changed or removed lines of a test, a model, the harness, or the replay and its check. It was done by reading.

| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| 4a3e11e: in the model, a forgery ends a block for its stream | Yes. The rule had been changed on purpose, and the model predicts it exactly. | **No.** It no longer asked that a long entry be stored by the log's own group. Restored. |
| bb22089: the replay drops a reader's earliest reads | Yes. A read may lag, so it may show a moment before the accounts were opened. | **No.** It dropped any answer that named an early version. Now only an empty account, before the first cycle. |
| ecc1167: the planted "no attempt after a deadline" | Yes. Surveys had turned its stall into a delay. | Yes. The old bug was planted again, and five of the council's own tests catch it. |
| bac98ed: slow clocks in `TestCrashAtEveryStep` | Yes. It cut the links every 100 ms, and waited for a backlog to clear. The crashes are the same. | **Not quite.** A turn of 1 s could grow to 26 s. Nothing promises a step within 1 s of a link's return, so it may grow, but only to the 3 s of the recovery target. |
| bac98ed: `TestOneNodeAloneSeesADecision` waits for a cycle, not 100 ms | Yes, in the same way. | Yes. The schedule and the comparison are the same. |
| e63a33d: wipe until every liar has been asked | Yes. Chance decided whether a liar got to lie. | Stricter: more wipes, and the same demands. |
| 978e6b5: the independent short run at 30 obligations a second | **No.** It passed at 100, though slowly. | **No.** It is at 100 again. |
| 56dc37f: fewer clusters at once | Yes. The test process ran out of files. | Yes, for each test. They get less chance load from each other. |
| 4e2867c: a small machine skips what it has no time for | Partly. Ten minutes are too few on two cores. | **No.** Under 12 cores, plain `go test` can say "ok" with tests skipped. That is so now only with the default limit; with `-timeout`, as in `.ci/run`, none is skipped. |
| 05b9f9f: the vectors' bad "kind 8" is "kind 9" | Yes. Eight had become the eve. | Yes. But the noisy liar's kinds stopped at eight too, and now go one past the last again. |
| fc57e0e: `TestSkewedClocks` puts two clocks right at the end | Yes. A node that is a day out must refuse every pass. | Yes. Their books are still compared. |
| 956a57c: blocks are found by height, not by position | Yes, once logs were pruned sooner. | Yes. |
| 715c4f1, 133a9e9, 75d0c0e: the replay's slices | They are not repairs of a test. | The same rows and checks, in fewer calls. Under six cores there are fewer reads. |
| 7b13f5a, abfc4f5, a27cf07, 3ccd309, 7ec279a, b2bbfdc, ed1d693 | New cases, and renaming. | Yes. |
| 2611ff8 changed no test, but emptied one | | **No.** A "torn record" was appended to the WAL, and so now lay behind a megabyte of zeros. It is written after the last record again. |
| 695bd8e (later, and checked by another reader): `TestFourAuthoritiesAreOutOfReachPastTheDeadline` sees the lock in the log, lets one more cycle through between tries, and has 30 cycles, not 9 | Yes. It had to read 60 members within a lock's one second, which nothing promises, and after nine cycles no try could succeed. It gave up before its precondition, with all 15 nodes ready and 120 of 122 cycles settled. That run's folder is gone, so its three misses are the author's account. | Yes. The deadline, the partition, the waits after it and the demands are the same, and members' reads must still show locked cash before the watch begins. It passed its one run. With the partition healed before the watch, it failed as it should. |

The repairs above are 6f3fe46 and ad61008. Somebody who wrote neither then read them: **each change is at least as strict as
what it replaced.** The model refuses more, the replay judges every read that it did and more, turns are no longer, a skip became
a failure, the load is higher, the liar has one more kind, and the torn record lies where recovery reads it. Two things are still
looser than at first, as the table says: a turn may take 3 s, and a small machine may skip under a limit of ten minutes.

## What reading the quicker code found

None of these was seen in a run. Each has a test of its mechanism.

- **A hole in the WAL.** One file is overwritten at each height. A power cut could keep the start and the end of a
  write, and the last height's records could bridge the gap. A precommit would then be recalled without its lock. Each
  height now salts its records. `TestWALIsNotReadPastAHole`
- **A replay that differed.** The copy of a vote that is synced as it is signed was replayed there, before the consensus
  had really counted it. A locked node could then see a majority before the block, and not renew its lock. The copy is now
  for the signer alone. `TestReplayLeavesOutTheSignersCopies`
- **Holds without end.** With cycles of 60 ms or less, and over 32 cuts overdue, each hold of the log began before the
  last had ended, for a cut that nobody would say. `TestNoHoldForACutThatIsNotSaid`
