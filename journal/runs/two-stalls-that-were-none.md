# Two stalls that were none

The whole suite ran at e02edf0 on a host with a load average of about 200. Two fault tests failed with "gave up at N of N, without progress".
Their nodes' logs show that nothing had stopped. The replay's watchdog counted only the workload's answers, and the workload had ended long before.
So its timeout, which is meant for a stall, had become a limit on the whole length of the test's story.

## What the logs show

**`TestFailedWritesStopANode`** has a workload of 15 s, and was ended 4 minutes after it. Every node had stopped when it should, with the right reason, and had
come back. The story was in its last step. Authority 2 logged cycles as final to the last second. But the host finished a cycle about every 0.56 s, where one is cut
every 0.5 s, so the backlog grew to 43 s. Each step of the story waits for that backlog to settle.

**`TestJunkIsNotKeptAndItsProposerIsReported/authority`** has a workload of 6 s, and was ended 91 s after it. Cycles were final to the last second, 0.4 to 2.8 s after their
cut-offs in those that we sampled. The Byzantine node needs about 100 turns to propose its 200 MB, and had had about 70. On four cores of a less busy host it needs 44 s.

## Had the system become slower?

We ran the first test before and after the work on bounded costs. These are single runs, and the processor time includes the build.

| cores | d4ae1c5 | 7d3b8ea |
| --- | --- | --- |
| four | 44 s, with 128 s of processor time for 65 cycles | 57 s, with 182 s of processor time for 91 cycles |
| two | 130 s; cycles 61, 91 and 121 were final after 0.6, 0.9 and 0.8 s | 149 s; the same cycles after 0.8, 0.7 and 0.8 s |
| one, ended by hand | cycle 6 was final after 127 s | cycle 23 was final after 127 s |

The processor time for a cycle is the same, and both commits fall behind in the same way when they are short of cores. The newer one took 15 and 29% longer over the story.
We did not find out whether that is noise.

## What we changed, and took back

Commit 6610d1c let a story restart the watchdog at milestones, and used that in both tests. A second reader found them as strict for hangs and
assertions, but looser on their total length. A fault test may only be replaced by one as strict, so we reverted it, and both tests are as they were.

They failed on cores that other work was using too. With the four cores for each cluster that the long suites ask for, they pass. The weakness
that they showed is real and remains: a network that is slower than its schedule falls ever further behind.

## The surplus of a rebuild over 10 Mbit/s

`BenchmarkRebuild` failed in two of three runs. We do not have their output. Its case of 10 Mbit/s had received 1.26, 1.284 and 1.299 times its history in three runs that passed,
and the limit is 1.3, so that is the likely cause. We counted the bytes of each topic in a throwaway copy of the transport.

| what the node received | replies of 4 MiB | replies of 2 MiB |
| --- | --- | --- |
| replies with blobs that were cancelled, because another peer had been asked too | 10.8 MB | none |
| blocks that it fetched, cancelled ones included | 6.5 MB | 5.7 MB |
| the running group's votes and signature shares | 0.09 MB a second | 0.09 MB a second |

The cluster of the first column was short of cores, and its rebuild did not end within 2 minutes, so that column may overstate the waste.
Seven replies of 4 MiB that share the link need about 27 s each, and package pace gives a download about 30 s to itself. That this is what asked the second peer is reasoned, not measured.

`replyBytes` is now 2 MiB. The case of 10 Mbit/s gave 1.18 and 1.20, and the other three cases are as before. The benchmark is unchanged.
On a link that is slower still we expect replies to be fetched twice again. A fast link with a long round trip now needs twice as many calls, and we did not measure that.
