# The independent check, after the fixes since bfd13bc

[The check](../../test/independent/README.md) passed at bfd13bc, while all the bugs in [journal/bugs/](../bugs) were there. It had no lying node and no failing disk, no days passed in it,
and it hardly used the SDK or the command line. It was widened by people who wrote none of the service, and is held against [the list of promises](../../test/independent/COVERAGE.md).
That list is as it was drawn up at bfd13bc. Its only narrowing is that of [intake-3](../bugs/intake-3.md), in G2, G3, T1 and T2, and six rows were added.

## The runs

Every node and every worker is a process of its own, on one host. The records of the runs that were made while the check was being widened are lost, so none of those is counted.
All runs in this table had four cores of a busy host, often two at once. The seed is 1 unless another is named.

| commit of the service | run | faults | load | verdict |
| --- | --- | --- | --- | --- |
| 35e36c8 | days, 18 | the first of nine | | **Z2 broken**, and the run was stopped. With the archive folders away, a funding read was never answered. That is days-2, which was still open. |
| 35e36c8 | the short run of the market | 9 | 100 a second | **Stalled.** The check was wrong: since a879e7d it insisted on an answer to a mandate whose number is far ahead on purpose, which only ever gets `FUTURE_MANDATE`. |
| 35e36c8 | `TestClerks` | 5 | | Passed. |
| 01dde0a | `TestClerks` | 5 | | Passed. |
| 01dde0a | the short run of the market | 7 of 9 | 100 a second | **R3 broken**, and the run was stopped. A replaced node ran on for the two minutes that a run waits. Since 7c5bc45 a notice was dropped if its connection ended in a reset, as it does behind a relay. Fixed in c0904f5. |
| 3a5bbd1 | the market, only a replica replaced | 1 | 50 a second | **The same**, and stopped. It was made to find that cause. |
| c1e7771 | days, 18 | 9 | 112 trades | **17 broken.** With its peers' archive folders away, a wiped authority replayed the log from its first block, and waited for an archived batch. Fixed in 1cbf5d8. |
| c1e7771 | the market, liars | 7, with 22 nodes corrupted | 11,193 obligations | **15 and B3 reported.** The check was wrong in both. It blamed a node for taking an auth token that the check had signed for the whole group. And it did not know that a cancellation is sure if its trade's date has not come, as the feed does since 6e2c875. |
| 54fd02d | the market, disks, with workers | 6, with 45 power cuts | 7,271 obligations | **B3 reported**, wrongly, in the same way. Nothing else was broken. |
| 6de5b03 | scale, 8 cycles | two authorities down | 320,000 obligations | Passed. The median from cut-off to finality was 141 ms, and the worst 221 ms. |
| 27b8021 | `TestShortRun` | 9 | 9,334 obligations | Passed, and every doctored record was caught. |
| 27b8021 | `TestClerks` | 5 | 196 commands | Passed, and every doctored record was caught. |
| 83c63cd | `TestDays`, twice | 9 each | about 100 trades each | Passed. The second run ended with a part of a cycle that had no cut-off. |
| 27b8021 | the market, every fault, with workers | 28, with 3 handovers | 45,657 obligations in 304 cycles | Passed. |
| 6bb4451 | clerks, liars | 7 | 639 commands | **15 reported.** The check was wrong. It had corrupted the node that a deceiver asks for the truth, which then took an auth token that was its own. |
| 3c326fe | clerks, liars who deceive members | 2 | 196 commands | Passed. |
| 3c326fe | the market, across midnight | 5 | 2777 obligations | Passed. |

## The full check, on c7bdd79 and 387b43c

A reader who wrote none of the service made these runs, each once. **No promise was broken and no run stalled,** in 171 faults. The markets had 166,023 obligations acknowledged,
and the runs at the brief's size 12,920,000. The only change to the service between the two commits is that of [days-scrub-reads-memory](../bugs/days-scrub-reads-memory.md).
Up to five runs shared a host of 32 cores: twelve for the scale, eight for a market with every fault, and four for each other run. The flags are those of `go run ./test/independent`.

| commit | flags | faults | load | verdict |
| --- | --- | --- | --- | --- |
| c7bdd79 | `-play scale` | two authorities down | 11,520,000 obligations in 288 cycles | Passed. |
| c7bdd79 | `-seed 2 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 69,107 obligations in 181 cycles | Passed. |
| c7bdd79 | `-faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 10,440 obligations in 82 cycles | Passed. |
| c7bdd79 | `-faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 45 power cuts | 7,215 obligations in 62 cycles | Passed. |
| c7bdd79 | `-faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 9 | 7,146 obligations in 57 cycles | Passed. |
| c7bdd79 | `-play clerks -duration 1s` | 23, with 3 handovers | 1,145 commands | Passed. |
| c7bdd79 | `-play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 603 commands | Passed. |
| c7bdd79 | `-play days -days 36 -workers 1` | 24, with 3 handovers | 171 beliefs about trades in 36 days | Passed. |
| 387b43c | `-seed 3 -duration 1s -rate 200 -cycle 2s` | 23, with 3 handovers | 52,061 obligations in 137 cycles | Passed. |
| 387b43c | `-seed 2 -faults liars -duration 1s -rate 60 -cycle 2s -workers 1` | 7, with 22 nodes corrupted | 12,701 obligations in 95 cycles | Passed. |
| 387b43c | `-seed 2 -faults disks -duration 1s -rate 60 -cycle 2s` | 6, with 47 power cuts | 7,353 obligations in 60 cycles | Passed. |
| 387b43c | `-seed 2 -play clerks -faults disks -duration 1s` | 6, with 47 power cuts | 290 commands | Passed. |
| 387b43c | `-seed 2 -play days -days 36` | 25, with 3 handovers | 171 beliefs about trades in 36 days | Passed. |

**Lateness did not grow at the brief's scale (K3).** The median from cut-off to finality was 56, 52, 56 and 58 ms in the four quarters, and the worst was 301, 469, 89 and 87 ms.
A cycle had 12,274 legs on average. Other runs were on the host from the first cycle to the last.

**No cycle of that size needed a second attempt, so K2 is shown only in part.** Its 3% of shortfalls were left out before the first proposal. Two more runs on c7bdd79 tried to force a new digest,
with `korvane generate`, `replay` and `check`, the same two authorities down and the host to themselves. Both passed, and again every cycle committed at its first attempt.
A new digest after a shortfall was seen only in the markets, whose cycles are small: 47 times in the two with every fault.

| flags of `korvane generate` | load | worst time to finality |
| --- | --- | --- |
| `--shape margin --cycles 20 --cycle-ms 2000` | 800,000 obligations | 71 ms |
| `--shape margin --late 0.005 --late-ms 10 --cycles 15 --cycle-ms 2000` | 600,000 obligations | 56 ms |

**Seventeen rows were exercised in none of these runs:** P6, H5, V8, R6, W2, A4, T10, T11, C4, O1, O2, O3, U1, S2, S3, N6 and Z1. The check has no rule for them, and the last table of this page
names their tests, which were no part of these runs. Every row that it has a rule for was exercised in at least one run, some only in part, as that table says. The rest are judged under another label.

## The check again, on 3704da1 and after

A reader who wrote none of the service made these runs, with fresh seeds, on four cores of a busy host. **No run that had those cores without a second run broke a promise.**

The first four shared them, two or three at a time, and three of those stalled. During the second and third stalls the four cores had 177 threads ready to run, at the one moment when they were counted.
The council's log went on growing: by about a block a second in the first stall, and one in four seconds in the second.
Each of the four was then made alone with the same flags, to test that cause, and passed. That makes the load the likely cause, and does not prove it, since a seed does not fix how processes interleave.

| commit of the service | flags | faults | load | verdict |
| --- | --- | --- | --- | --- |
| 3704da1, shared | `-seed 41 -duration 3m -workers 2 -rate 100 -cycle 2s` | 1 | 10,673 obligations | **4 reported: stalled.** Cycles went on settling, but 17 had when 63 were cut. |
| 3704da1, shared | `-seed 42 -play clerks -faults liars -duration 1s -workers 2` | 5 | 655 commands | **4, F1 and C1 reported: stalled,** beside liars who send noise. Only three cycles settled in two minutes, and a command that waited for its trade was killed. |
| 3704da1, shared | `-seed 43 -faults disks -midnight 90s -duration 1s -rate 60 -cycle 2s -workers 2` | 1 | | **Stalled** after a power cut, and was interrupted. Its record was not examined. |
| 3704da1, shared | `-seed 44 -faults liars -midnight 2m -duration 1s -rate 60 -cycle 2s -workers 2` | 1 | | Interrupted, to free the cores. |
| 3704da1 | seed 42, as above | 7, with 22 nodes corrupted | 616 commands | Passed. The fault in which it had stalled took 16 s. |
| 3704da1 | seed 41, as above | 28, with 3 handovers | 46,184 obligations in 229 cycles | Passed. The fault in which it had stalled took 18 s. |
| 667c3f5 | seed 44, as above | 7, with 22 nodes corrupted | 11,711 obligations in 103 cycles | Passed. |
| 667c3f5 | seed 43, as above | 6, with 49 power cuts | 5,688 obligations in 42 cycles | Passed. |
| 667c3f5 | `-seed 46 -play days -days 24 -workers 2` | 15, with 2 handovers | 131 beliefs about trades | Passed. |
| 882dbd9 | `-seed 48 -play days -days 24 -workers 1` | 15, with 1 handover | 132 beliefs about trades | Passed. |
| 882dbd9 | `-seed 45 -play clerks -faults disks -duration 1s -workers 1` | 6, with 49 power cuts | 346 commands | Passed. |
| 04e92db | `-seed 49 -faults basic -duration 1s -rate 100 -cycle 2s -workers 1` | 9, with 3 handovers | 14,104 obligations in 63 cycles | Passed. |

The check changed in two ways after the first four. A liar that passes on an auth token is now excused only for the very token, by its signature, group and node, that the checker signed for anybody to take.
Before, any token in the same name was excused. And the storm of margins now has 3,200 of them, a lock that no deadline ends, and a stream of trades while they are tried again.
The run at the brief's scale was not repeated.

## The check again, on 4bddbec and after

A reader who wrote none of the service made these runs, each once, and one cluster at a time on four cores of a busy host. **No promise was broken and no run stalled.**
The service changed between the runs, so each speaks only for its own commit.

| commit of the service | flags | faults | load | verdict |
| --- | --- | --- | --- | --- |
| 4bddbec | `-play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 598 commands | Passed. |
| 4bddbec | `-play days -days 36 -workers 1` | 24, with 3 handovers | 171 beliefs about trades | Passed. |
| 4bddbec | `-play clerks -duration 1s` | 23, with 3 handovers | 1,084 commands | Passed. |
| 4bddbec | `-faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 45 power cuts | 6,875 obligations in 63 cycles | Passed. |
| 34cd6b1 | `-faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 11,819 obligations in 89 cycles | Passed. |
| 69068c4 | `-faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 9 | 7,213 obligations in 57 cycles | Passed. |
| 69068c4 | `-seed 2 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 152,418 obligations in 557 cycles | Passed. |
| 62271f3 | `TestShortRun` | 9, with 3 handovers | 13,428 obligations in 120 cycles | Passed, and all 122 doctored records were caught. |
| e53255e | `-seed 61 -faults liars -duration 1s -rate 60 -cycle 2s -workers 1` | 7, with 22 nodes corrupted | 13,625 obligations in 111 cycles | Passed. |
| e53255e | `-seed 62 -play days -days 36 -workers 2` | 24, with 3 handovers | 171 beliefs about trades | Passed. |

The run with every fault needed 557 cycles, where the same flags needed 181 on c7bdd79 with eight cores. Its four cores were 99% busy in the three seconds that were measured, with 43 to 70 threads ready to run.
That is the likely cause, and the next section bears it out on eight cores. The run at the brief's scale was not repeated.

**The check did not call `GetOverruns`, and every market above now does.** A new trade that is over the caller's own mandate must be left in doubt, and an overrun must be of a trade that can have been over.
The first rule was applied 29,076 times in the first five markets, and the second 2,137 times. `TestAnOverrunIsNeitherHiddenNorMadeUp` shows that the judge notices either wrong.

A reading of the judges of clerks, days, feeds and audits found these rows to be judged less than their labels suggest.

| row | what is not judged |
| --- | --- |
| B3 | `dated_cycle`, and a trade between two members who both have limits. Nor is the SDK's use of the overruns, since the clerk who funds has no dated trade and none at a venue. An authority that left everything in doubt would pass. |
| A1 | Each market changes one bit of one audit log, which a hash catches. No history is forged with a quorum's keys, so the audit's other rules are shown only to pass true histories. Clerks and days do not compare the audit's figures, so an export that ended early would pass there. |
| C1 | `korvane status` may exit with any code of its table, whatever the fault. No clerk is led to exit code 6. |

## The full check, on bb4dc4f

A reader who wrote none of the service made these runs, each once. **No promise was broken and no run stalled,** in 107 faults.
Up to six ran side by side, and no two shared a core: eight cores for the scale, eight for the market with every fault, and four for each other run.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-play scale` | two authorities down | 11,520,000 obligations in 288 cycles | Passed. |
| `-seed 2 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 72,849 obligations in 195 cycles | Passed. |
| `-faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 11,533 obligations in 89 cycles | Passed. |
| `-faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 45 power cuts | 6,541 obligations in 57 cycles | Passed. |
| `-faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 9 | 6,398 obligations in 56 cycles | Passed. |
| `-play clerks -duration 1s` | 23, with 3 handovers | 1,100 commands | Passed. |
| `-play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 597 commands | Passed. |
| `-play days -days 36 -workers 1` | 27, with 3 handovers | 168 beliefs about trades | Passed. |

**Lateness did not grow at the brief's scale (K3).** The median from cut-off to finality was 63, 58, 57 and 59 ms in the four quarters, and the worst was 209, 106, 100 and 166 ms.
A cycle had 12,274 legs on average. The medians on c7bdd79 were 52 to 58 ms, with twelve cores where this run had eight.

**The market with every fault shows no slowing since c7bdd79.** That commit, with its own check, was run again with the same flags on the same eight cores, and passed with 72,795 obligations in 192 cycles, against 195 here.
Its last fault began after 295 s, and here after 297 s, although the storm of margins has grown since. On four cores it had begun after 833 s, so the 557 cycles above are put down to the cores.
This is one run of each commit, and much of a run is fixed waiting, so a small slowing would not show.

**K2 is again shown only in part,** since every cycle at the brief's size committed at its first attempt. An abort for a shortfall was seen only in small cycles: 37 times in the market with every fault.
Every row that the check has a rule for was exercised in at least one run. The seventeen that it has no rule for were exercised in none: P6, H5, V8, R6, W2, A4, T10, T11, C4, O1, O2, O3, U1, S2, S3, N6 and Z1.
B3, A1 and C1 are judged no further than the last table of the section before says.

## The check again, on c411a3e and b146ab6

A reader who wrote none of the service made these runs, each once and with a fresh seed. **No promise was broken and no run stalled,** in 107 faults.
The market with every fault had eight cores, and each other run had four of its own.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 71 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 79,362 obligations in 183 cycles | Passed. |
| `-seed 72 -faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 11,944 obligations in 100 cycles | Passed. |
| `-seed 73 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 632 commands | Passed. |
| `-seed 74 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 44 power cuts | 7,757 obligations in 44 cycles | Passed. |
| `-seed 75 -play days -days 36 -workers 1` | 26, with 3 handovers | 179 beliefs about trades | Passed. |
| `-seed 76 -play clerks -duration 1s` | 23, with 3 handovers | 913 commands | Passed. |
| `-seed 77 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 10 | 9,880 obligations in 57 cycles | Passed. |

The same reader made them again on b146ab6, which has the first fixes of the fifth hunt. **Again no promise was broken and no run stalled,** in 107 faults.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 81 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 81,712 obligations in 192 cycles | Passed. |
| `-seed 82 -faults liars -duration 1s -rate 60 -cycle 2s -workers 1` | 7, with 22 nodes corrupted | 11,927 obligations in 73 cycles | Passed. |
| `-seed 83 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 595 commands | Passed. |
| `-seed 84 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 48 power cuts | 7,604 obligations in 62 cycles | Passed. |
| `-seed 85 -play days -days 36 -workers 1` | 25, with 3 handovers | 171 beliefs about trades | Passed. |
| `-seed 86 -play clerks -duration 1s` | 23, with 3 handovers | 906 commands | Passed. |
| `-seed 87 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 11 | 8,046 obligations in 57 cycles | Passed. |

The run at the brief's scale was made on neither commit.

## The full check, on 54c18d7

A reader who wrote none of the service made these runs, each once and with a fresh seed. **No promise was broken and no run stalled,** in 106 faults.
The markets had 106,599 obligations acknowledged, and the run at the brief's size 11,520,000. Up to five runs were on a busy host at once, and no two shared a core:
eight cores for the scale, eight for the market with every fault, and four for each other run.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 91 -play scale` | two authorities down | 11,520,000 obligations in 288 cycles | Passed. |
| `-seed 92 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 80,593 obligations in 207 cycles | Passed. |
| `-seed 93 -faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 13,019 obligations in 97 cycles | Passed. |
| `-seed 94 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 571 commands | Passed. |
| `-seed 95 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 46 power cuts | 6,120 obligations in 46 cycles | Passed. |
| `-seed 96 -play days -days 36 -workers 1` | 26, with 2 handovers | 172 beliefs about trades | Passed. |
| `-seed 97 -play clerks -duration 1s` | 23, with 3 handovers | 923 commands | Passed. |
| `-seed 98 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 9 | 6,867 obligations in 59 cycles | Passed. |

**Lateness did not grow at the brief's scale (K3).** The median from cut-off to finality was 74, 74, 77 and 68 ms in the four quarters, and the worst was 159, 197, 159 and 119 ms.
A cycle had 12,270 legs on average. The medians on bb4dc4f were 57 to 63 ms, also with eight cores. The host's load was not held equal, so these two runs do not say whether the service has slowed.

**K2 is again shown only in part,** since every cycle at the brief's size committed at its first attempt. An abort for a shortfall was seen only in small cycles: 42 times in the market with every fault.
Every row that the check has a rule for was exercised in at least one run. The seventeen that it has no rule for were exercised in none: P6, H5, V8, R6, W2, A4, T10, T11, C4, O1, O2, O3, U1, S2, S3, N6 and Z1.
B3, A1 and C1 are judged no further than the section on 4bddbec says, and the last table of this page names the other rows that are judged only in part.

## The check again, on 4759ea4

One fix to the SDK came after the check on 54c18d7: [sdk-mandate-read-before-its-write](../bugs/sdk-mandate-read-before-its-write.md).
A reader who wrote none of the service made these runs, each once and with a fresh seed. **No promise was broken and no run stalled,** in 105 faults.
The markets had 105,783 obligations acknowledged. Up to six runs were on a busy host at once, and no two shared a core: eight cores for the market with every fault, and four for each other run.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 101 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 77,606 obligations in 170 cycles | Passed. |
| `-seed 102 -play clerks -duration 1s` | 23, with 3 handovers | 1,031 commands | Passed. |
| `-seed 103 -play days -days 36 -workers 1` | 24, with 3 handovers | 171 beliefs about trades | Passed. |
| `-seed 104 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 568 commands | Passed. |
| `-seed 105 -faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 12,556 obligations in 91 cycles | Passed. |
| `-seed 106 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 45 power cuts | 8,669 obligations in 62 cycles | Passed. |
| `-seed 107 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 10 | 6,952 obligations in 55 cycles | Passed. |

**The run at the brief's scale was not repeated,** because the nodes' code is unchanged since 54c18d7. So K2, K3 and K6 were not exercised. Every other row that the check has a rule for was exercised in at least one run.

**Only the clerks reach the code that changed,** through `korvane mandate`, since the markets send their mandates without the SDK. The clerks gave and revoked a mandate 55 times, 21 of them in the run with liars, and each stayed revoked.
They do not read a mandate through the SDK straight after giving it. So these runs found nothing that the fix broke, and it is the fix's own test that shows the bug to be gone.

## The check again, on 8b4a074

A reader who wrote none of the service made these runs, each once and with a fresh seed. **No promise was broken and no run stalled,** in 106 faults.
The markets had 108,066 obligations acknowledged. The market with every fault had eight cores, and each other run had four of its own.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 111 -faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 10,051 obligations in 86 cycles | Passed. |
| `-seed 112 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 576 commands | Passed. |
| `-seed 113 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 49 power cuts | 8,587 obligations in 73 cycles | Passed. |
| `-seed 114 -play days -days 36 -workers 1` | 24, with 3 handovers | 171 beliefs about trades | Passed. |
| `-seed 115 -play clerks -duration 1s` | 23, with 3 handovers | 910 commands | Passed. |
| `-seed 116 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 11 | 8,354 obligations in 67 cycles | Passed. |
| `-seed 117 -duration 5m -workers 2 -rate 200 -cycle 2s` | 28, with 3 handovers | 81,074 obligations in 218 cycles | Passed. |

The run at the brief's scale was not made, so K2, K3 and K6 were not exercised. Every other row that the check has a rule for was exercised in at least one run.
The seventeen that it has no rule for were exercised in none: P6, H5, V8, R6, W2, A4, T10, T11, C4, O1, O2, O3, U1, S2, S3, N6 and Z1.

**The liars who send what might crash the others were crashing themselves.** Their logs in the two runs with liars had 16 panics, all in the adversary's own code, which the check excused.
The adversary took the first two seats to be the Byzantine ones, whereas the check draws its liars, so each parsed the other's malformed batches as true ones. It also panicked on an honest batch with a name that the genesis lacks.
A liar was started again after each panic, so that attack was made with gaps, and probably was in the earlier runs on this page too. The check now tells the adversary who lies, the adversary passes over such a batch, and a liar's panic fails the run.
The tests in test/byzantine name no liars, and get the first seats as before.

These runs have the same service. The first has the new rule, but does not tell the adversary who lies. The others have the whole change, and the last three are mixes of flags that no earlier run had in just that form.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 118 -play clerks -faults liars -only crash -duration 1s` | 1 | 102 commands | **F1 reported, as was meant:** a liar panicked six times. Nothing else was broken. |
| `-seed 119 -faults liars -only crash -duration 40s -rate 60 -cycle 2s` | 2 | 4,223 obligations in 40 cycles | Passed, with no panic. |
| `-seed 120 -play clerks -faults liars -only crash -duration 30s` | 2 | 228 commands | Passed, with no panic. |
| `-seed 121 -midnight 2m -duration 1s -rate 60 -cycle 2s -workers 1` | 25 | 21,443 obligations in 176 cycles | Passed. |
| `-seed 122 -faults liars -midnight 90s -duration 1s -rate 60 -cycle 2s -workers 1` | 7, with 22 nodes corrupted | 13,870 obligations in 80 cycles | Passed, with no panic. |
| `-seed 123 -play clerks -duration 1s -workers 2` | 28, with 3 handovers | 1,250 commands | Passed. |

Days with liars were not run, because `-play days` deals its own faults whatever `-faults` said. That mix is now refused.

A reading of the judges found these rows to be judged less than their labels suggest. Where it could be done, the records and the logs of the thirteen runs were searched for what the judge would miss.

| row | what cannot fail | what the runs show |
| --- | --- | --- |
| V1, for clerks | The rule that a mandate stays revoked also passes if it is still in force under its old number, since the authority that is asked may lag. | All 105 revoked mandates were gone. A clerk's own `korvane mandate` that gives one never exited with 0 in the two runs in which that was counted, since its answers are lost on purpose. |
| X3, N1 | Exit code 75 is excused at any time, so a node that found damage where none was done would pass. | Two nodes stopped for damage, each for a wrong checksum and in a run that damages disks. One was traced, and its disk had been damaged. |
| 18 | Only how a node stops is judged. One that ran on after a failed sync would be caught only if the power cut then lost what it had acknowledged. | There were 56 exits, of authorities and of TitleNet's replicas. All had code 1 and named the cause. |
| C6 | The statement's command is killed at a random moment in two cycles, which is unlikely to be while it writes. | 17 of 26 had finished before the signal. `TestAStatementIsWholeOrAbsentAfterABlackOut` is the better evidence. |

The two fuzzers of test/hostile ran on eight cores, with `-fuzztime 3m -parallel 1`, and **found nothing.**

| target | inputs | new coverage | remark |
| --- | --- | --- | --- |
| `FuzzPeerTopics` | 557,833 | 72 | Its count stood still for about a third of the time. |
| `FuzzEndpoints` | 16,234 | 3 | Its count stood still for a minute at a time, which is how long Go shrinks an input. So this run shows little. |
| `FuzzEndpoints`, with `-fuzzminimizetime 0` | 9,438 | 1,823 | It ran at about 50 inputs a second, each with its 40 damaged copies. The test's comment now gives this flag. |

The service changed while these runs were made, so two more were made on ddb06c2, with four cores each. The rest of the check was not repeated there.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 124 -faults basic -duration 1s -rate 60 -cycle 2s -workers 1` | 9, with 3 handovers | 6,373 obligations in 61 cycles | Passed. |
| `-seed 125 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 704 commands | Passed. |

### Two of those judges are now stricter

| row | the rule now | the planted bug |
| --- | --- | --- |
| V1, for clerks | After the command has reported a revocation, some authority must list a later number than the mandate's. Since one may lag, up to 600 more answers are awaited, over a minute or more. An outage uses up none of them. | The SDK reports a revocation and sends nothing. |
| X3, N1 | Exit code 75 is a crash, unless that node's disk is failing, was damaged or had failed syncs earlier in the run, or the run is over. | A replica asks for a restart once, two seconds after its first start. |

With both bugs planted, `TestClerks` passed as it was, and now reports V1 and X3 and nothing else. Without them, `TestShortRun`, `TestClerks` and `TestDays` each passed once. None of those three damages a disk, so none excuses an exit with 75 before its end.
By reading, that code comes only from an archive's index that cannot be read or merged, or an archived record that cannot be recalled. A kill, a wipe or an old copy of a disk should cause neither.

`-seed 126 -only "d disks" -duration 60s -rate 60 -cycle 2s -workers 1` passed, with 8 damaged disks and 14 old ones. No node asked for a restart in it, so the excuse is shown only by `TestANodeMayAskForARestartOnlyIfItsOwnDiskWasHarmed`.
**No exit with 75 was found that damage does not explain.** The second of the two above could not be traced, since its log was not kept.

**18 is judged as before.** On a thin volume a sync fails only if it needs a new block, and a node may have nothing to sync once its peers have stopped. So a rule that a node must stop could blame a sound one.

## The full check, on 15bff1a

A reader who wrote none of the service made these runs, each once and with a fresh seed, after the last change to the service. **No promise was broken, no run stalled and no node panicked,** in 106 faults.
The markets had 112,536 obligations acknowledged, the run at the brief's size had 11,520,000, and the clerks gave 1,815 commands. Up to five runs were on the host at once, and no two shared a core:
eight cores for the scale, eight for the market with every fault, and four for each other run. For their first 23 s, seeds 131, 133 and 134 shared their cores with the end of a run of CI.

| flags | faults | load | verdict |
| --- | --- | --- | --- |
| `-seed 131 -play scale` | two authorities down | 11,520,000 obligations in 288 cycles | Passed. |
| `-seed 132 -duration 5m -workers 2 -rate 200 -cycle 2s` | 29, with 3 handovers | 78,883 obligations in 164 cycles | Passed. |
| `-seed 133 -play days -days 36 -workers 1` | 24, with 3 handovers | 171 beliefs about trades | Passed. |
| `-seed 134 -play clerks -duration 1s` | 23, with 3 handovers | 1,242 commands | Passed. |
| `-seed 135 -faults liars -duration 1s -rate 60 -cycle 2s` | 7, with 22 nodes corrupted | 18,349 obligations in 85 cycles | Passed. |
| `-seed 136 -play clerks -faults liars -duration 1s` | 7, with 22 nodes corrupted | 573 commands | Passed. |
| `-seed 137 -faults disks -duration 1s -rate 60 -cycle 2s -workers 1` | 6, with 43 power cuts | 8,051 obligations in 58 cycles | Passed. |
| `-seed 138 -faults basic -midnight 1m -duration 90s -rate 60 -cycle 2s` | 10 | 7,253 obligations in 49 cycles | Passed. |

**Lateness did not grow at the brief's scale (K3).** The median from cut-off to finality was 71, 61, 60 and 57 ms in the four quarters, and the worst was 158, 103, 149 and 175 ms.
A cycle had 12,269 legs on average. The other runs ended a little after the middle of this one's cycles, so its later quarters had a quieter host, which could hide a small growth.

**K2 is again shown only in part,** since every cycle at the brief's size committed at its first attempt. An abort for a shortfall was seen only in small cycles: 41 times in the four markets.
Every row that the check has a rule for was exercised in at least one run. The seventeen that it has no rule for were exercised in none: P6, H5, V8, R6, W2, A4, T10, T11, C4, O1, O2, O3, U1, S2, S3, N6 and Z1.
B3, A1 and C1 are judged no further than the section on 4bddbec says, and 18 and C6 no further than the section on 8b4a074 says. The last table of this page names the other rows that are judged only in part.
The README's known issues are still open. These runs showed none of them, which is no evidence against them.

## On bfd13bc

The check of 3a5bbd1 was built on the service of bfd13bc, with that commit's signed bytes (`wire.go`, `sides.go`, `configversions.go`) and without the total of dated trades. It fails there.

| run | faults | load | broken | by which bugs |
| --- | --- | --- | --- | --- |
| clerks, everything killed | 5 | 122 commands | 2, 16, G1, G3, B3, P5, V1, C1, C2, C5 | A trade settled twice (edge-4), amounts were read as octal (edge-3), what was called cancelled or withdrawn was not (edge-2, edge-5), a funded member was short (check-1, check-2), a revoked mandate came back (known-4), a leftover motion was enacted (ops-4), and a replaced key learnt of a later trade (intake-3). |
| the market, liars who send what might crash | 1 | 149 obligations | 4, X3, F1, P4 | All five honest authorities crashed (intake-1). `SIDE_CHANGED` named a term (check-4, check-5). |
| the market, a storm of margins | 1 | 2,182 obligations | P4, V1 | The same answer to a side, and a mandate that could still come into force was refused (known-7). **The audit passed, so this one storm did not show core-1.** |
| the market, a ledger's syncs fail | 1 | 2,099 obligations | P4, V1 | The same two. **This one failure did not show disk-1.** |

The check with the larger storm was built there in the same way. **It now shows core-1, and still does not show disk-1.** By the report of disk-1, the sync that fails must be that of a block which crosses the end of its file, and the check does not arrange that.
`TestWhatIsAcknowledgedAfterAFailedSyncIsOnTheDisk` in test/faults does. All these runs have `-rate 60 -cycle 2s`.

| flags | faults | load | broken | by which bugs |
| --- | --- | --- | --- | --- |
| `-seed 51 -only storm -duration 1s` | 1 | 5,551 obligations | 15, B3, P4, V1, X1 | **Not core-1.** The lock that the check had seen was committed before the margins came, so it now waits three cycles before it looks. |
| `-seed 52 -only storm -duration 1s` | 1 | 4,741 obligations | 13, 15, A1, B3, P4, V1 | **core-1:** the audit said `a quorum signed instruction 99, but it is not what follows from council.tape`. |
| `-seed 53 -faults disks -only ledger -duration 50s` | 3 | 4,059 obligations | 13, 15, B3, P4, V1 | **Not disk-1,** in three failures of a ledger's syncs. |

P4 and V1 are as above, and 15 is the want of salts ([known-guessable-legs](../bugs/known-guessable-legs.md)). 13 comes of fitting the check to that commit, where a reservation has one digest under both of its signatures, so that its one verdict is counted twice. B3 and X1 were not traced.

## Rows that the check judges under another label

| row | is judged as |
| --- | --- |
| K1 | 1, 6 and G1: each certificate, acknowledgement and amendment has five good signatures, and four approvals do nothing |
| K4, N3 | 1, 4 and 5, through partitions that outlast the deadline |
| K5 | 12 and 13 |
| H3 | H1 |
| T1, T2, T3 | 7, P4, P5, H2 and H4: old rows are sent again all through a run, and at every node in the end |
| T4 | 12, 19 and V6: the row is sent again, and is in the books once |
| T5 | G2: what was refused for the time being is sent again after the last amendment |
| T6 | 6 |
| T7, T9 | 14 and 15 |
| T8 | The check's own client is written from PROTOCOL.md. `TestVectors` holds it against the vectors. |
| T12, Y1, Y2 | 21: half of the calls that a worker can take go straight to it |
| C3 | B2 |
| M1, M2, M3, M4 | G1, G2, G4 and 13 |
| N1 | X3, R3, 18 and N5 |
| N4 | G1 and F1 |
| U2 | A3 and R4 |

## Rows that it cannot judge, and the tests that do

The named tests run real processes. A package without a path is under `test/`, and `TestScripts` is in cmd/korvane.

| row | what the check cannot see | test |
| --- | --- | --- |
| 8 | clocks that jump under running nodes | faults: `TestFiveClocksJumpAndNoCycleClosesEarly` |
| 11 | the amount, the root cause, the budget | hostile: `TestTwoMembersCannotLearnAThirdsBalanceOrHaveItBlamed`; netting: `TestAHostileBookSettlesAndCostsHonestMembersNothing` |
| 13, 14, T4 | limits that its load does not reach | governance: `TestAThiefsReservationsAreLimitedListedAndReleased`; hostile: `TestTwoMembersCannotFillACycleOrTheHistory`, `TestBadRowsAreRefusedAndHurtNobody` |
| 15 | what a ledger sees of the other's legs | byzantine: `TestByzantineNodesWithinTheBudgetChangeNothing` |
| 17 | slow links, and what a node signs while it catches up | faults: `TestAWipedNodeIsRebuiltOverAThinLink`; byzantine: `TestANodeRebuildsAmongByzantineNodes` |
| 18 | without root, all of it | faults: `TestFailedWritesStopANode` |
| 19, T11 | promptness and shares | hostile: `TestACallThatWaitsInVainIsRefusedAfterASecondAndAHalf`, `TestAFloodStarvesNobody`, `TestACallWithNoChanceIsRefusedBeforeItIsRead`; faults: `TestAnOverloadIsWorkedOffFairlyAndInOrder` |
| 20 | whether every contradiction leaves evidence | byzantine: `TestALedgerThatSignsTwoReceiptsIsAProvenEquivocator` |
| 22, S3 | what a message costs | byzantine: `TestNoKindOfMessageTakesANodePastItsBounds`, `TestJunkIsNotKeptAndItsProposerIsReported`; hostile: `TestANodeUnderSiegeStillServes` |
| B3 | whether a funding read asks for too much | office: `TestFundingWhatIsAskedForSettlesEverything` |
| B4, S2 | the ISO 20022 forms, and the text of the CSV | office: `TestStatementsReachBackAfterEveryNodeHasRestarted`, `TestAStatementsCSVIsExactAndSafeInASpreadsheet`, `TestAmountsThatAreTooLongForISO20022AreGivenExactly` |
| P4, P6 | lists of sides, their expiry and their limits | office: `TestAnUnmatchedSideExpiresAndNeverMatchesAfterwards`, `TestSidesThatDifferAreCorrectedMatchedAndCancelled`, `TestUnmatchedSidesSurviveRestartsARebuildAndAMove`; hostile: `TestALeaguesSidesUseOnlyItsOwnLimits` |
| H1, H5 | holds of pairs, and urgent marks | faults: `TestHoldsOutliveRestartsRebuildsAndRetention` |
| V1 to V3, V7 | the exact open amounts | office: `TestBothSidesSeeWhatIsLeftOfAMandate`, `TestLimitsAreCountedAlikeAfterARestartAndARebuild` |
| V8 | all that a stolen key can try | hostile: `TestWhatAStolenVenueKeyCanDo`, and for mandates `TestBadBundlesAndMandatesAreRefusedAndHurtNobody` |
| R3, R4 | what retired keys could sign | faults: `TestRetiredKeysSignInVain`, `TestThePastIsProvedAfterThreeSeatsHaveChanged` |
| R6 | all of it | faults: `TestAKeyThatTheLogStillNeedsMayNotBeDestroyed`, `TestTheDiskOfAStoppedWorkerIsKeptWhileItsBatchIsNeeded`, `TestNoDiskIsGivenUpOnTheWordOfAnEmptyFolder` |
| W1 | how far behind a ready node is | faults: `TestANodeThatFallsBehindIsNoLongerReady` |
| W2, O1 | all of it | watch: `TestStatusDoesNotCallAJammedIntakeWell`, `TestStatusSaysWhatCyclesWaitFor`, `TestMissingArchivedHistoryFailsStatusAndRaisesItsAlert` |
| A4, N6 | all of it | operators: `TestNineOperatorsRunANetwork`; watch: `TestARollingUpgradeToAnotherBuild`; `TestScripts/deploy`, `TestScripts/history`; for another network's signatures, hostile: `TestBadRowsAreRefusedAndHurtNobody` |
| T10 | all of it | hostile: `TestRowsWaitForALockThatAnOutageKeeps`, `TestRowsThatWaitForALockAreTriedInOrderOfArrival` |
| C4 | all of it | office: `TestTheGuide`, `TestTheReadmesFirstTrade`, `TestTheNodeExample` |
| C6 | an export that fails, and a power cut | faults: `TestAnExportThatFailsLeavesTheLastOneSound`, and with root `TestAStatementIsWholeOrAbsentAfterABlackOut` |
| O2 | all of it | watch: `TestTheConsoleOfARealNetwork`, `TestOnlyItsOwnOperatorMayWatchAnAuthority`, `TestTheConsoleServesNoPlainTextOffLoopback` |
| O3 | all of it | watch: `TestEveryAlertIsRaisedByItsFault`, `TestMissingArchivedHistoryFailsStatusAndRaisesItsAlert` |
| U1 | all of it | office: `TestAnExportAndItsAuditAreDividedAmongHosts`, `TestADividedAuditNamesTheSameFirstFinding` |
| Z1 | all of it | faults: `TestOldDatesAreForgottenAndStillAudited`, for what the data folder keeps; hostile: `TestAnAuthorityFitsItsHostWhenEveryTotalIsUsedUp`, for memory |

A second reader held the seventeen rows against the code of these tests, though not of all their helpers. For S3 it read one test of the three, and did not go through the limits one by one.
Six parts had no test on real processes, and now have one: the order of waiting transfers and margins (T10), a stolen venue key that cancels, holds, transfers, pledges or reads a statement (V8),
the README's first trade (C4), the expiry of a side (P4), the text and the longest amounts of a CSV (S2), and a false report in a divided audit (U1). The service passed them all as it was.

Nine more parts had none, and now have one. The service passed these too as it was. Each test was seen to fail with a bug that was planted by hand.

| part | the planted bug | what the test leaves out |
| --- | --- | --- |
| the limits on a sender's sides (P6) | The total of sides is doubled. | The caps of 32,768 sides and of 256 amounts in a band. |
| a divided audit's first finding (U1) | The finding in a shard's report is ignored. | It damages each set of the five files. Histories that a quorum has forged are compared only in the audit's own tests. |
| amounts too long for ISO 20022 (S2) | The rest of a divided amount of cash is dropped. | A currency without decimals, and a face value other than 1.00. |
| the exit code while archived history is missing (W2) | One warning alone gives exit code 0. | |
| the alert for a missing archive (O3) | Its rule never holds. | The ten minutes for which it is pending, which promtool simulates. |
| plain text off loopback (O2) | The console does not ask for a certificate. | |
| an upgrade to another build (N6) | A node refuses a folder that another program wrote. | The build that is rolled out differs only in its version, since there is no second release. One that computes otherwise is shown to fail the audit of the first step. |
| the memory of a host at the totals (Z1) | Each commit leaks 150 bytes for each carried obligation. | CI uses a quarter of the totals. There is one security, and no cancellation, modification, suspension or feed. The three larger tiers are not run. |
| the bound of 1.5 s on a call's wait (T11) | Each queue in turn waits 2 s. | It allows 250 ms for travel, and asks for one call that is on time. apiserver's `TestNoCallWaitsOverASecondAndAHalfForItsTurn` has the exact bound, on a simulated clock. |

**At the whole default totals an authority fits its 2 GB, with little to spare.** The test of Z1 was run seven times by hand with `-totals-divisor 1`, which gives a book of 3,041,920 obligations, of the 3,120,000 that the rules allow.
The 49 authorities peaked at 1,486 to 1,889 MB of resident memory, under the limit of 1,700 MB at which a node on such a host collects its garbage. At a quarter of the totals they peaked at 455 to 533 MB, and the test allows 687.

A second reader ran a worse mix once, at the whole totals: 600 members, 2,000 securities, trade ids of 64 characters, 812,480 obligations marked urgent in each of three cycles, and as many cancelled in the last.
All members read their feeds at once for up to 45 s after each of the last two cycles. With a book of 3,038,400, the seven authorities peaked at 1,724 to 1,758 MB. There was no suspension, restart or flood of calls.

Four runs of drafts of these tests failed, each by the test's own mistake. One read a kept side's reason from the wrong field, and one withdrew a side that had been refused, which counts against a limit.
One took a unit's face value for a cent. One had a single venue ask for more than the half of a total that it can have, and waited until its time ran out.

That no metric names a member (O3) has two tests. `TestEveryAlertIsRaisedByItsFault` looks for one member's name in the metrics of real processes, before its faults.
layout's `TestNoMetricHasALabelForAMember` holds the source to a list of labels, and fails if a counter gains one named `member`. Neither says anything of amounts, and `value_total` does give the sums of cash over all members.
