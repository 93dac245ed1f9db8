# Faults on separate machines

Killing a process keeps the page cache, so no test on one machine shows that we sync what we sign. Nor does
loopback lose packets silently, or a machine go away for good. So the service was run on virtual machines that can.

## How

Fifteen machines of 2 cores and 8 GiB, one node on each, and one of 8 cores for `korvane replay --cluster`. The round
trip was about 1 ms, through tunnels that use the machines' own cores. An uncapped sync took under a millisecond, and
speeds vary from run to run: these are figures for recovery, not for speed.

`korvane init --hosts` laid out the folders. A node was started again by itself only on exit code 75. Every run had 600
members, 3,000 securities and a cut-off each second. A **power cut** kills the node and drops its unsynced writes.

A run passes if the replay ends well, `korvane check --outside-faults` keeps every promise with all eight replicas
in the record, no node exits by itself, and at the end all 15 are ready at one cycle with no evidence against anyone,
and no two hold different checkpoints of one height.

| run | workload | faults |
| --- | --- | --- |
| A | `messy`, 300 cycles of 10,000, seed 1 | 34 power cuts at random moments, about 7 s apart: 8 of one node, 15 of three replicas of a ledger, 3 of five authorities, 8 of all 15 |
| B | `margin`, 280 cycles of 8,000, seed 2 | 16 power cuts of all 15. From 4 s after each restart, a node that begins to write a checkpoint or a volume is frozen within 150 ms, and the next cut finds it so |
| C | `messy`, 420 cycles of 10,000, seed 3 | six partitions, slow disks, and an authority and a TitleNet replica destroyed together and replaced |
| D | `messy`, 175 cycles of 10,000, seed 4 | an authority and a ReserveLedger replica replaced; then others lose power so that no quorum is without the new ones; then all 15 do |

The partitions of C lasted 8 or 14 s: the council 4 to 3; TitleNet from the council, past the deadline; every group
split at once; and one way, inside the council, from ReserveLedger to the council, and from each quorum to the rest.

## Results

Finality and the wait for an acknowledgement include the outages, which in B and C lasted up to about 25 and 14 s.

| run | commit | verdict | acknowledged | finality p50 / p99 / worst | acknowledgement p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| A | 581246a | passed, but see the bug | 3,019,500 | 2.1 / 12.5 / 14.7 s | 65 ms / 7.3 s |
| A | b080b86 | passed | 3,019,500 | 81 ms / 1.9 / 2.1 s | 57 ms / 2.6 s |
| B | 133a9e9 | passed | 2,240,000 | 542 ms / 23.4 / 25.3 s | 3.3 / 43.7 s |
| B | 8b1fef4 | passed | 2,240,000 | 936 ms / too few cycles / 19.2 s | 197 ms / 24.0 s |
| C | 6f8d90f | passed | 4,227,300 | 85 ms / 12.8 / 13.9 s | 58 ms / 10.3 s |
| D | 8b1fef4 | passed | 1,761,375 | 71 ms / too few cycles / 2.9 s | 59 ms / 4.5 s |

Recovery is counted from the start of the last process, or from the call to heal, and was sampled every 100 ms. Settling has
*resumed* when both ledgers have applied a new cycle, and is *level* when they have the last one that is due.

| after | run | resumed, median / worst | level, median / worst |
| --- | --- | --- | --- |
| a power cut of all 15 | A, b080b86 | 0.8 / 1.3 s | 0.9 / 1.4 s |
| of five authorities | A, b080b86 | 0.9 / 1.1 s | 1.0 / 1.2 s |
| of three replicas | A, b080b86 | 0.3 / 0.4 s | 0.4 / 0.5 s |
| of three replicas, with the bug | A, 581246a | 2.0 / 4.2 s | 19 / 47 s |
| of all 15, inside checkpoints | B, 133a9e9 | 2.1 / 3.4 s | 2.8 / 5.6 s |
| of all 15, inside checkpoints | B, 8b1fef4 | 1.7 / 7.3 s | 2.3 / 17 s |
| a partition | C | 0.8 / 1.1 s | 1.1 / 1.9 s |

Every replaced node found its peers' logs pruned, and rebuilt itself from their checkpoint. An authority was ready in 8.7 s
after about 3 million obligations (C) and in 3.5 s after about 1 million (D); a replica in 1.6 and 0.5 s. In D finality stayed
at 0.2 s or less while the quorums needed the new nodes. The two runs of B froze 91 and 109 nodes, and 27 and 35
unfinished checkpoints were discarded at the next start. No node ever exited by itself, not even with code 75.

## The bug: a stream that never got back in step

The first run of A kept every promise, but after a ledger's quorum came back each attempt took a second instead
of 50 ms, and the backlog stayed until the next fault.

A ledger ignores instruction k+2 if the log orders it before k+1, as can happen while links come back. The inbox offers it
again, but the log's pool drops whatever was ordered in the last 0.6 to 1.2 s, as a late copy. Meanwhile k+3 and k+4
are ordered, also too early, and also barred. With reservations keeping the stream busy, that never ended.

The first guess was wrong: that a ledger beyond its window fetched instructions one at a time, too slowly. But the lag was
the same second with a round trip of 0 or 30 ms, and matched the pool's memory.

Now an inbox looks at each applied block, and offers again at once, past that memory, whatever came before its turn
(6f8d90f, `TestEntryOrderedBeforeItsTurnIsOrderedAgain`). Keeping early entries in the machine would also do, but adds
state to every snapshot. On one busy machine, with three replicas down for 3 s, finality had climbed to 8.9 s and stayed up
until trading ended; with the fix it peaks at 3.2 s and is back at 62 ms four cycles later. Other changes also lie between
the two runs of A, such as more frequent checkpoints.

## What else went wrong, and what was not tried

- The last two faults of C, which were to make the quorums depend on the new machines, slipped past the end of the load
  while those were being made. D was added to do that under load.
- **An authority that has fallen behind catches up slowly under load.** In D two that had been off for 16 s needed 5 s. In the
  second B two of the seven were often not ready before they were frozen or cut again, for up to 89 s in all, and once not
  within an undisturbed 14 s. The other five carried the load, with none to spare. A guess, not confirmed: a follower fetches
  the batches that it lacks one at a time, with a sync for each. Not fixed.
- One restart in the second B took 7.3 s to resume settling, against an aim of 5 s. All the authorities were frozen again
  4 s after it, so it is no clean measurement, but why nothing settled in those 4 s is not known.
- Slow disks at a minority slow everybody. With two authorities and a replica at 20 operations a second, the worst
  finality was 1.3 s against 0.15 s. The likely cause, not confirmed, is that a slow node still takes its turns to propose. Not fixed.
- With every disk at 300 operations and 10 MiB a second, finality was up to 1 s. After a power cut of all 15 in that state
  the last node was ready in 9.1 s, and settling resumed after 11.8 s, just as the cap was lifted. So that run does not show
  that it would have resumed under the cap.
- These power cuts never tear a block of 4 KiB, and any sync saves all renames. So they cannot show a torn write or a
  missing sync of a folder.
- A frozen node finishes the system call that it is in, so B cuts between calls, not within one.

## Again, with fewer syncs

After the WAL became one overwritten file, checkpoints were put off past cut-offs, and batches were fetched many at once,
A, B and D were repeated with the same workloads, seeds and plans, on new machines with a round trip of about 2 ms.
"Fixed" is 9231cf4 with only f5b711e added. No node exited or logged an error, and no checkpoints differed.

| run | commit | verdict | acknowledged | finality p50 / worst | acknowledgement p50 / p99 | after a cut of all 15: resumed, and level, median / worst |
| --- | --- | --- | --- | --- | --- | --- |
| A, 34 cuts | 9231cf4 | passed | 3,019,500 | 110 ms / 2.9 s | 94 ms / 4.1 s | 1.1 / 2.3 s, and 1.2 / 2.7 s |
| B, 16 cuts | 9231cf4 | passed, but see the bug | 2,240,000 | 3.0 / 19.2 s | 7.1 / 68.8 s | 2.1 / 6.1 s, and 3.1 / 17 s |
| B, 16 cuts | fixed | passed | 2,240,000 | 4.1 / 20.0 s | 8.2 / 79.1 s | 2.6 / 4.1 s, and 4.5 / 22 s |
| D | 9231cf4 | passed | 1,761,375 | 108 ms / 2.2 s | 74 ms / 1.4 s | 1.3 s, and 1.5 s |

Each B froze 122 nodes, more than before, and 35 and 32 unfinished checkpoints were discarded. Its waits are longer, and
so are A's. Whether the machines or the code made A slower was not measured.

**The bug: a client did not see a node come back.** In the restart of 6.1 s all eight replicas were ready within a second,
but no client reached them until 20 s after they had frozen: 10 s for pings to fail, and 10 s in a handshake whose other
end had lost power. The unexplained 7.3 s above has the same 20 s, and the council had settled a cycle after 2 s. The client now
sends TCP probes each second (f5b711e, `TestHandshakeWithAMachineThatRestartedIsGivenUp`). Of 240 starts in B, 28 had
taken over 2 s to answer a client, and the worst 7.3 s. With the fix the worst took 0.6 s.

**A lagging authority still does not always catch up promptly. Not fixed.** In D the two that had been off for 16 s needed 2.5
and 3.4 s for about 730 blocks, against 5.2 s for 1,110 before, so the time for each block is little better. In the last B one
authority was not ready for 139 s, frozen again about 5 s after each of seven starts. Left alone, it then needed 20 s, though
its log was only 82 blocks behind. In the B before, the figures were 43 s and 6.6 s. The cause is not known. A guess: outages make
few and large blocks, and its machines must redo all of them since its last whole checkpoint.

## Again, with tapes, pieces and workers

Storage then changed a great deal: tapes, an index for each day, pieces, and workers as processes. So A was repeated on 174ee74
with the same workload, seed and 34 cuts, on new machines of the same size with a round trip of about 3 ms. It was run once with
each authority as one process, and once with two workers beside each council process, so that three processes shared 2 cores and lost
power together. Each run now ends with `korvane export` and `korvane audit`. B, C and D were not repeated.

| run | verdict | acknowledged | finality p50 / p99 / worst | acknowledgement p50 / p99 | settled in first cycle, by value |
| --- | --- | --- | --- | --- | --- |
| A | passed | 3,019,500 | 171 ms / 2.9 / 3.7 s | 228 ms / 8.4 s | 100.00% |
| A, two workers | passed, but slowly | 3,019,500 | 391 ms / 9.5 / 11.4 s | 17.2 / 87.4 s | 84.89% |

No process exited or logged a warning or an error. At the end every node of a group held the same checkpoints, the workers' among them.
Both audits passed, with the same numbers settled and rejected as the members saw. The histories were 695 and 786 MiB, and took 9 s
to export and 33 and 23 s to audit.

| after a power cut of | run | resumed, median / worst | level, median / worst |
| --- | --- | --- | --- |
| all 15 | A | 2.3 / 2.6 s | 2.7 / 3.1 s |
| all 15 | A, two workers | 4.1 / 10.5 s | 5.0 / 14.1 s |
| five authorities | A | 1.4 / 1.9 s | 1.5 / 2.1 s |
| five authorities | A, two workers | 3.0 / 5.3 s | 3.5 / 8.9 s |
| three replicas | A | 0.5 / 0.6 s | 0.6 / 0.8 s |
| three replicas | A, two workers | 0.7 / 0.9 s | 0.9 / 1.9 s |

**With workers on so few cores, recovery missed the aim of 5 s. Not fixed.** Three of the eight restarts of all 15 took 6.0, 6.8 and 10.5 s.
In the last, five authorities were cut again after 5 s, before any was ready. The slowest worker needed 31 s to catch up. The
acknowledgements fell far behind the load, and the last came 16 s after trading should have ended. The machines were short of CPU: in one
sample of 6 s, just after a restart, four of the seven authorities' machines were less than 5% idle. That is the likely cause, but no
profile was taken, and the run was not repeated on larger machines, so a cause in the workers themselves is not ruled out.

Without workers, a restart of all 15 took twice as long as on 9231cf4 (2.3 s against 1.1 s, at the median). Whether the machines or the
code did that was not measured.
