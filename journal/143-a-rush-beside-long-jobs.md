# 143. A rush beside long jobs

## The problem

On 15 hosts, 7.3 of a rush's ten million rows made the cut, while a quarter of the cores were idle. One authority's window fell from 59,000 rows to 11,000, and the log slowed to six blocks a second.

Samples of half a second showed that the mean misled. Checkpoints and mends kept the hosts 85 to 95% busy for a second or two. Answers were then slow, however few rows were in progress.
The windows shrank, and once the jobs ended the hosts were half idle.

## Why the log was slow

Go gives no goroutine priority, and while all its threads are busy it reads the network only every 10 ms. A message then waits for each long job to have its turn.
We timed a round trip through three goroutines of a small program on four cores, beside short jobs and some endless ones. Each cell is one run of 3 s.

| endless jobs | 4 threads: median and p90, ms | 12 threads | the jobs' work, against 4 threads |
| --- | --- | --- | --- |
| 2 | 1.0, 3.2 | 0.5, 2.9 | 0.99 |
| 4 | 10.4, 14.8 | 0.8, 6.6 | 0.99 |
| 6 | 30.2, 36.1 | 1.7, 8.3 | 0.96 |

With threads to spare the kernel decides, and it prefers one that has just woken. So a node now has three threads for each core, and sizes its work by `parallel.Cores`.
It leaves the number alone if `GOMAXPROCS` or a quota has set it, as in a local cluster. That this was the cause on the hosts is inferred.

| other option | why not |
| --- | --- |
| Bound all long jobs by one pool of cores | Reasoned. Shards, checks, checkpoints, the tally and the collector would all have to ask it, and a core would stand idle for the log. |
| Yield often in long jobs | Reasoned. That shortens their turns, but the network is still read late. |
| The log in a process of its own | Reasoned. The same gain, and another hop. |

## The window

Two rules were added.

- While answers are prompt, venues may bring the rows in progress to 12,288 for each core, whatever the window is.
- Calls begin while the load in progress is under what the process can answer in its target time, by its best second of the last eight.

These are from the model of [118](118-silence-and-rushes.md), with one authority's seventh of a million rows a second, at 80% of its capacity. In the slow spell every answer takes 0.5 s longer, for 4 s.

| | wait in a fourteenfold rush, ms | rows a second in the slow spell | longest wait after it, ms | a call's time in a lasting flood on a slow host, ms |
| --- | --- | --- | --- | --- |
| before | 167 | 72,000 | 2,232 | 670 |
| three quarters of the target time | 0 | 84,000 | 1,612 | 670 |
| **all of it** | 0 | 104,000 | 868 | 670 |
| one and a half times | 0 | 111,000 | 574 | 1,000 |

The first column is the first rule's gain, and the next two the second's. The cost is at the onset of a venue's flood, on a host with under a third of that capacity: calls take up to 1.8 s, where they took 0.8.
On a starved host the second rule may also cost others in a flood. `TestCyclesSettleInAFlood` had a median acknowledgement of 0.9 and 1.0 s with it and 0.5 s without, at a load of about 145. Finality was the same.

**What failed.** Members first had the same credit, at a quarter of the rows. But a retry costs ten times what a new row does. Under `TestAFloodStarvesNobody/retries` acknowledgement p99 was 4.4 s with that credit and 2.4 without, in one run each.
The venues' credit was then added to the window, and the onset took 2.35 s. It now only tops the window up.

A venue is also asked for a thirty-second of the spacing that a crowd of members is. Otherwise 600 clients would have made its calls wait for up to 0.7 s. That is reasoned.

## What is left

With 600 clients and eight shards, members are still advised to space their calls by up to 0.75 s, even if cores are idle. Their rate was not measured: four cores cannot hold so many connections.
