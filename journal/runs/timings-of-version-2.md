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
- **`due`: stopped by a time limit of 380 s,** so its record was not checked. It had reached cycle 574, and trading ends at 313.
  The last three cycles, each with 345,600 carried, were final at one authority in 473, 422 and 384 ms, where the target is 300.

### Three scenes that did not finish

Commit fc1e1609, no IFMA, 0.1% stolen. **All three were stopped by their time limits, so none has a checked record at full size,**
and none gave its count of refusals, its memory or its restart's time. The figures are from one authority's log, which had no warning or error.

| scene | stopped after | cycles | final after, p50 and worst |
| --- | --- | --- | --- |
| `due`, with `-venues 1` | 500 s, at cycle 961 | 24 to 72, before anything is due | 48, 59 ms |
| | | 288 to 290, where 11.52 million fall due | 8,938, 8,949 ms |
| | | 291 to 313, the last with trading | 7,029, 8,897 ms |
| | | 314 to 400 | 2,114, 4,748 ms |
| | | 401 to 570 | 414, 553 ms |
| `waiting`, with `-venues 1 -cycle-ms 300` | 780 s, at cycle 2,484 | 24 to 72 | 56, 84 ms |
| | | 400 to 448 | 64, 291 ms |
| | | 828 to 876, by when 35 million are offered | 79, 249 ms |
| `sides` | 456 s | | |

- **Falling due: missed.** The first cycle took 8.9 s against 5. Later ones, which carry 345,600 and settle nothing, took 414 ms against 300.
  Until about cycle 400 the figures include the wait behind earlier cycles. The host had 20 cores busy on average.
- **Waiting: missed.** An ordinary cycle became 41% slower, against 10%.
- **Sides: not shown.** It ran beside `waiting`, from 35 s after that one's last trading cycle. Its cluster was told to stop about 110 s
  before the limit, so the replay had ended. Whether it ended well is not known.
- Trading had ended about 320 s before the limit in `due`, and 480 s in `waiting`, and cycles still became final. The first guess, that `due` waits for
  the end of its day, was wrong. The second is that the driver was still reading outcomes or attempts. That was not confirmed, and a stall there is not ruled out.

## Intake

Commit 77fae4f5 and 49ec826 in turn, three runs each on fresh seeds. No IFMA, so this is the AVX2 column; 0.2% stolen. All 18 records pass.

    ./market capacity -from R -steps 3 -rise 1.35 -seconds 5 -retained $((3*R)) -cycle-ms 5000 -flights 1 ./korvane WAY --shards 4

**These are peaks over 5 s on an almost empty cluster.** The targets ask for 30 s with ten million rows retained, so they overstate both releases.
The table has the last step of each run.

| way, release | R | offered | saved, thousands a second | acknowledgement p99, ms | µs a row at an authority | bytes a row |
| --- | --- | --- | --- | --- | --- | --- |
| signed, old | 75,000 | 136,688 | 99, 121, 125 | 3,176, 873, 616 | 33.1, 31.1, 30.0 | 151 |
| signed, new | 150,000 | 273,375 | 269, 263, 273 | 1,785, 3,063, 1,711 | 14.6, 15.1, 14.2 | 164 |
| sides, old | 18,000 | 32,805 | 33, 33, 33 | 193, 182, 166 | 78.7, 77.9, 75.6 | 792 |
| sides, new | 75,000 | 136,688 | 136, 123, 123 | 553, 1,008, 794 | 29.1, 31.1, 30.2 | 273 |
| venues, old | 270,000 | 492,075 | 455, 476, 490 | 912, 824, 702 | 6.6, 6.3, 6.1 | 36.2 |
| venues, new | 420,000 | 765,450 | 626, 657, 651 | 1,631, 848, 1,058 | 5.0, 5.0, 5.1 | 39.3 |

| with AVX2 | target | medians | |
| --- | --- | --- | --- |
| signed, a second | 2.2 times | 2.2 | level with it over 5 s; not shown for 30 s |
| processor time for each | 0.4 | 0.47 | missed |
| sides, a second | 5 times | 3.8 | not shown: the old release kept up with every step, and the new almost did. Processor time fell only 2.6 times |
| venues, a second | 2 times | 1.4 | missed |
| bytes of a matched trade | 300 | 273 | met |

Those runs differ in size and rate, and both affect the cost of a row. So cd395aaa then ran once with the old release's R, on another such machine. Both records pass.

| on equal runs | bytes a row, old and new | µs a row, old and new |
| --- | --- | --- |
| signed | 151.2, 152.5 | 31.1, 20.0 |
| venues | 36.2, 36.5 | 6.3, 6.5 |

Bytes must not grow, and grew by under 1%: narrowly missed. At equal rates a signed row costs 0.64 of what it did, and a venue's row is no cheaper.

## Floods

`./flood -program $PWD/korvane KIND`, built from bench/flood. Commit cd395aaa, one run each. It checks no record.

| kind | rows answered a second | finality without the flood, ms | with it | medians' ratio; the target is 2 |
| --- | --- | --- | --- | --- |
| `reservations` | 23,635 | 40, 40, 36, 35, 36 | 136, 175, 232, 54, 326 | 4.86: missed |
| `transfers` | 31,700 | 32, 37, 38, 38, 33 | 272, 38, 42, 36, 37 | 1.03: met, but not in the flood's first cycle |

## Distance

Commit cd395aaa and 49ec826 in turn, on seeds 73101 to 73103. No IFMA; 0.2% stolen. All 24 records pass.

    for c in 0 30 150 30+margin; do CYCLES=8 SEED=73101 bench/distance.sh $c; done

| figure | round trip | old | new | target | |
| --- | --- | --- | --- | --- | --- |
| median finality, ms | 0 | 45, 46, 49 | 43, 43, 40 | | |
| | 30 | 210, 207, 213 | 207, 205, 202 | | |
| | 150 | 872, 866, 866 | 809, 806, 805 | | |
| | 30, margin storm | 246, 242, 249 | 242, 255, 252 | | |
| worst finality, ms | 0 | 48, 53, 58 | 46, 45, 43 | | |
| | 30 | 217, 213, 216 | 215, 216, 211 | 200 on CometBFT | missed |
| | 150 | 923, 909, 902 | 815, 813, 813 | 850 on CometBFT | met |
| | 30, margin storm | 263, 257, 467 | 252, 269, 268 | 300 | met |
| acknowledgement p50, ms | 0 | 78, 76, 78 | 32, 31, 30 | | |
| | 30 | 197, 196, 197 | 149, 146, 147 | | |
| | 150 | 754, 766, 767 | 665, 661, 695 | | |
| | 30, margin storm | 200, 197, 196 | 151, 153, 154 | | |
| acknowledgement p99, ms | 0 | 142, 133, 135 | 84, 81, 82 | 70 | missed |
| | 30 | 270, 286, 267 | 245, 225, 234 | 220 | missed |
| | 150 | 1,408, 1,346, 1,346 | 1,048, 1,144, 1,353 | 800 | missed |
| | 30, margin storm | 291, 294, 373 | 252, 253, 272 | | |
| µs an obligation at one authority | 0 | 45, 43, 44 | 43, 41, 40 | | |
| | 30 | 43, 41, 43 | 35, 34, 33 | | |
| | 150 | 37, 36, 35 | 24, 23, 24 | | |
| | 30, margin storm | 64, 62, 61 | 50, 53, 52 | | |

An ordinary day is no slower and no dearer than it was. Each worst is of only eight cycles, and the old release met the storm's target
in two runs of three. Its third had a cycle of three attempts. No other run needed a second attempt.

## Not timed

Anything with IFMA, which none of the four machines had. Rates over 30 s with ten million rows retained, 600 separate clients, a flood of rows,
and a power cut. Netting's benchmarks and `VerifyAll`. Slow nodes, uneven distances, Byzantine stalls and the PostgreSQL peer.
