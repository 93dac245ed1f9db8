# Measuring the Market tier

The results and the machines are in [PERFORMANCE.md](performance-of-version-1.md#market-tier), and the runs have the same letters here.
All are single runs on shared hosts, which at times took a whole core from one of our machines.

## The tools

They were made for 11.5 million rows. The replay signed every row before it began, at 144 bytes each; files were read and written
on one core; and one machine cannot sign and send a burst of 200,000 a second with any margin.

| | before | after, on 8 cores |
| --- | --- | --- |
| Generate | 65 s for 30 million, without writing them (a busy machine) | 71 s for 90 million, written; the same files from the same seeds |
| Load 90 million | not run | 8 s |
| Check 90 million | not run | 149 s and 24 GB; 110 million, over fewer accounts, took 122 s and 27 GB |
| Fund 3.6 million accounts; read their final balances from 8 replicas | not run | 9 s; 5 s |

- **We kept the workload and the record in memory**, and did not make the check stream. Its rules are about a row's twins and an account's
  whole history, and rewriting them would have risked its strictness to save memory that we had. Only the sums and the search for twins went onto
  all cores. The price is a ceiling of about 120 million rows on 32 GB.
- **Long files are cut at line ends outside quotes**, and parsed side by side. On any error the file is read again from the top, so
  errors still name their lines.
- **A local cluster's rows are still signed beforehand**, up to 60 million, because it shares the cores. On a running cluster a driver stays
  a million rows ahead. The replay reports by how much its calls left late: a p99 of 3.5 ms in run C.
- **Drivers share rows by trade id**, so retries stay in order. They set their clocks by the first one's, since the check compares times to a
  millisecond and the machines' clocks agree only to tens.
- **Outcomes are read in the wait for a carried cycle**, and never within 15 s of a cut-off.

## Wrong guesses

**The legs.** We counted the accounts that 30 million generated obligations touch, got 2.94 million, and took the default market for the
Market tier's. Run C then committed 1.9 million. The count had included the 3% that fail, which are spread thinly on purpose and so
touch a million accounts. A skew of 1.28 in place of 1.37 gives 3.0 million, and the main run was made again with it.

**The best five seconds.** We first took a cluster's capacity to be its highest rate over 5 s. With 8 workers that gave 287,500 a second,
11.6 times the rate with one. Answers are held up and then come together, so it was no rate at all. The curve is over 20 s. Over each
whole run, easy start and backlog included, the rates are 18,451, 36,342, 71,190 and 135,745, or 7.4 times. For retention we quote the time
to get through the same 9 million rows: 35.6 s with 100 million retained and 36.6 s with none. The hosts were quieter during
the first, so this shows that there is no large loss, and not that there is none.

## Acknowledgements stalled for seconds

Run C missed its target, though the workers used a quarter of their cores.

| acknowledgement, ms | run C: p99 | worst | run A: p99 | worst |
| --- | --- | --- | --- | --- |
| the first 270 s, at 89,000 a second | 735 | 2,237 | 138 | 272 |
| the burst that follows, at 197,000 | 2,396 | 3,153 | 178 | 294 |
| all three cycles | 1,455 | 3,153 | 168 | |

It was not retention: early in the fourth cycle, with 100 million kept, the p99 was 174 ms. An earlier, small run gave it away. Its spikes
came at about 29, 37, 46 and 55 s into a cycle, each a quarter later than the last, which is how Go grows a slice. A shard kept its open cycle
in one, and copied up to 240 MB into memory that the machine had never touched. Shards are deterministic, so all seven authorities did so at
the same row, and no quorum could hide it. A shard now keeps runs of a megabyte. Run A also had fewer, larger workers and quieter hosts, so the
table does not show this change alone.

## The council's memory

A council process peaked at 6.8 GB in run C, a minute *after* the commit. The collector had last run in the middle of netting, and let the
heap grow to twice what was live then. A node now lets about 2 GB of garbage gather at most. The peak in run A was 5.7 GB, with more legs.

## Statuses of several large cycles

Run C read nearly all of 110 million statuses within one wait of under five minutes. Run A needed that wait and four minutes more for 90 million, while every
council process used over two cores. A worker keeps the exceptions of settled cycles, up to 2 million. With half the shards it
needed 2.7 million, and the replay asked in random order, so by our reading of the code the lists were fetched over and over. It now keeps 8 million, and the
replay asks in order of time. **That is not measured at this size.** A member who asks at random over a day's cycles can still
keep its authorities' council processes fetching, one list at a time for each worker.

## What is left

- Past its limit a cluster does less. Offered 375,000 a second, run C's empty cluster acknowledged 215,000, having done 292,000 just before. We suspect
  the calls that are turned away and sent again whole, and those that the SDK repeats at a second authority.
- Retention was measured before the index was divided by day. [18](../18-retention.md) has one shard's figures since.
- Nothing at this size was run with the default three cycles of carrying, with a lost disk, or with feeds attached.
