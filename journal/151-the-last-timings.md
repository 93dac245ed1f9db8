# 151. The last timings of version 4

Each series ran on a fresh virtual EPYC with 32 cores, 128 GiB and no IFMA, which ran nothing else. We wrote to 80 GiB of its memory first. All 15 nodes and the driver shared it.
Every replay that gave a figure passed its check. Times are in ms unless they say otherwise.

## Beside earlier releases

The programs took turns on the same workloads, with seeds 15201 to 15203: `KORVANE=OLD GENERATOR=NEW bench/peak.sh CASE`. b46afb6 has no venues, so it played only `calm`.

| | b46afb6 | 68e3ceba | 6f0eb9ec | target |
| --- | --- | --- | --- | --- |
| `calm`: median finality | 128, 105, 100 | 55, 45, 41 | 47, 41, 43 | |
| its worst | 424, 155, 125 | 68, 57, 49 | 65, 48, 47 | |
| its median acknowledgement | 38, 27, 25 | 64, 60, 58 | 34, 31, 31 | 35: met |
| its acknowledgement p99 | 137, 55, 48 | 117, 97, 96 | 74, 69, 68 | |
| `CYCLES=2 syndicate`: worst finality | | 609, 1,106, 694 | 334, 289 | 400: met |
| its median | | 334, 400, 375 | 234, 248 | |
| its median acknowledgement | | 254, 252, 257 | 204, 205 | |
| its value settled in the first cycle, % | | 98.78, 98.41, 98.86 | 98.93, 98.78 | |
| `CYCLES=1 crossing`: worst finality | | 20,889, 23,996, 19,953 | 762, 438 | 500: missed once |
| its median | | 298, 275, 297 | 411, 299 | |
| its acknowledgement p99 | | 1,478, 1,451, 1,433 | 407, 461 | |
| its value settled in the first cycle, % | | 95.13, 95.53, 95.15 | 95.65, 95.69 | |

- **Our time ran out in the third run of 6f0eb9ec,** so the two large cases have two pairs, and not three.
- They also have one new issue and one auction each, where [127](127-hard-books-on-a-quiet-host.md) had two and four. So their worst times are no gain over that entry's, and the auction's 762 is worse than any there.
- Calm finality is within 68e3ceba's range. The first version still acknowledges sooner, in two runs of three.
- The host withheld 1.3 to 7.7% of the processors in the first round of `calm`, and under 1% in all other runs.

## A day beside PostgreSQL

Both played `korvane generate --cycles 288 --cycle-ms 700 --short 0 --seed 15210`, once, on the same host. Nobody is short, because the peer leaves out whole members and would then settle almost nothing.
Korvane's run was the first part of `GENERATE="--short 0 --seed 15210" bench/recover.sh 288 40000 700`, which has eight shards. The peer is not in this repository. It was paced, and passed its own audit.

| finality | p50 | p99 | worst |
| --- | --- | --- | --- |
| 6f0eb9ec | 48 | 203 | 264 |
| PostgreSQL 15.18 | 85 | 113 | not noted |

**We win the median and lose the p99.** The day is compressed 430 times, so seven authorities each check 57,000 signed trades a second, and more before each cut-off, on the cores that settle. We guess that this makes the tail, and did not trace it.

## T+1

`market rehearse -seed 15212 -venues 1 -day 96 -obligations 120000 -cycle-ms 2000 ./korvane due` ran once at 6f0eb9ec. Of 11,520,000 that fell due, 11,174,400 settled. An authority peaked at 1.41 GB.
**Their cycle took 4,280 ms, against a target of 1,000.** The last hour's cycles took 316 at worst. A real cycle leaves 150 times as long for a draft, and we do not know how much that would gain.

## Sustained rates

These are `bench/peak.sh` for 30 s at b4589381, once each, from an empty cluster. They are the rates that we offered, and we did not search for the highest.

| offered a second | seed | saved a second | acknowledgement p50, p99 | finality p50, worst | an authority's µs a row |
| --- | --- | --- | --- | --- | --- |
| 600,000 from venues | 26131 | 598,947 | 70, 476 | 159, 378 | 4.5 |
| 280,000 signed by both | 30227 | 276,651 | 123, 909 | 302, 499 | 11.8 |
| 200,000 signed, from 600 clients | 24220 | 165,952 | 4,702, 18,242 | 504, 8,289 | 19.8 |

**No target for a rate is shown to be met.** They were 1,250,000 from venues, 405,000 signed, and 85% of that from 600 clients. Those clients saved 60% of what one did, and only under overload.
A lone deposit took 7.1, 6.9 and 7.3 ms back to back, and 8.8, 8.2 and 8.8 when 50 ms apart. That meets its target of 12.

## Recovery after a day of 11.5 million

`bench/recover.sh 288 40000 700` ran once for the ledgers, at b4589381. The export had 1,678 MB. The target is 600 s.

| seconds | in all | export | dismiss | plan | approve | restore | settle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| TitleNet | 118 | 6 | | 47 | 55 | 3 | 7 |
| ReserveLedger | 108 | 6 | | 45 | 47 | 0 | 10 |
| the council, with an eighth of the day, at 6f0eb9ec on four busy cores | 219 | 3 | 83 | 11 | 82 | 16 | 24 |

**The council's recovery at full volume never ended within our limits.** We stopped it after about 270 s in that run, and after about 540 s in a second at 6f0eb9ec. Both times are estimates, since the script prints only at the end.
So neither run reached its closing audit, and the target is almost surely missed. The smaller run ended, and its audit passed.
Three quarters of that run were ten signatures, which are made one after another, and each of which tries the recovery first. Letting the five operators sign side by side is the obvious cure, and is not built.

## Runs that failed

- **T+1, three times.** The replay read the statuses of dated trades at 27,000 to 39,000 a second, and our limits of 330, 520 and 489 s stopped it. Cycles lasted 0.5, 2 and 1.5 s. The whole run needs 575 s.
- **35 million waiting** (`-venues 1 -cycle-ms 300 waiting`, at 595e46c8) had not ended after 480 s. It left no output, and nor did the four runs after it. We believe that it filled the disk of 78 GB.
  Trades for T+5 may each have a lasting record, at all seven authorities. The same command fitted at version 3, and **we did not find the cause.**
- **Twelve runs of the two large cases** never began, because a new option of `bench/peak.sh` gave `--cycles` twice.
- Three trials at a tiny size stalled on four cores that were shared with builds: one each of `due`, b46afb6 and the peer.

## Not measured

- Ordinary cycles while 35 million wait, and 3 million with a rush.
- The rate of sides, any rate with ten million rows retained, and venues' rate beside 68e3ceba at this commit. [127](127-hard-books-on-a-quiet-host.md) has an earlier one.
- Finality while 600 members read, on a quiet host. [123](123-the-readers-share.md) and [124](124-the-largest-members-day.md) have the reads on a busy one, and [125](125-closing-states.md#measured) has day 60 beside day 10.
