# Timings of version 2

Each series ran on a fresh virtual machine with 32 cores of an AMD EPYC, 128 GiB and one disk, which ran nothing else.
All 15 processes and the driver share it. The old release is 49ec826. Failed runs are listed too.

    go build -o korvane ./cmd/korvane && go build -o market ./bench/market

## The market's hard days

`./market rehearse ./korvane SCENE` plays 40,000 trades a cycle under the default limits, and checks the record.
A cycle lasts 500 ms, so rows come 600 times as fast as in the real market. Each scene ran once, on the new release alone.

Commit 567f4716, no IFMA, 0.3% of the processors' time stolen:

| scene | acknowledged, settled | finality p50, worst | acknowledgement p50, p99 | an authority's peak | record |
| --- | --- | --- | --- | --- | --- |
| `no-league` | 1,920,000, 1,862,400 | 78, 127 ms | 62, 265 ms | 0.42 GB | passes |
| `league` | 1,920,000, 1,862,400 | 4,629, 11,137 ms | 298, 707 ms | 2.93 GB | passes |
| `council-outage` | 5,000,000, all | 31, 60 s | 40, 61 s | 0.67 GB | passes |
| `ledger-outage` | 5,000,000, all | 31, 60 s | 67, 250 ms | 0.44 GB | passes |

No row of the market was refused or rejected in these four.

- **The league: met in what settles, missed in time.** It saved 4,793,184 plain obligations, 3,433,424 dated ones and 80,352 sides.
  The others settled as many as without it, 97.00% in their first cycle. But median finality was 60 times as long, and one cycle took two attempts.
- **The outages: met.** Each lasted 120 cycles (60 s). After the council's, all was saved in 19.2 s and final in 20.9 s.
  That is 42 of these short cycles, and the run does not show whether seconds or cycles set the pace.
  After the ledger's, the figures were 1.7 and 4.6 s. The target is 15 minutes.
- **`due`: stopped by a time limit of 380 s, which was too short,** so its record was not checked. It had reached cycle 574 of about 576.
  The last three cycles, each with 345,600 carried, were final at one authority in 473, 422 and 384 ms, where the target is 300.
