# 109. Where the time goes at the close of a record day

## The question

With 30 million obligations in a five-minute cycle, which step between the cut-off and finality takes the time, on which hosts, and are those hosts computing or waiting?
One machine cannot say. Seven authorities each check every row, so the rush needs about 56 cores, and on shared cores one node's wait is another's work.
The smallest cluster that answers is the target's own: 15 hosts of 8 cores, and four drivers.

## The run

Commit 889bd1e9, **one run**, with no faults. 6,000 members, 100,000 securities, 8 shards, no workers, and four venues that send nine tenths of the rows, without limits.
The hosts were virtual AMD EPYCs without AVX-512. They lost up to a fifth of their time to neighbours, and their traffic went through tunnels on their own cores.
Every round trip was 30 ms, except within a ledger. There were four full cycles, where the target has six.

    korvane generate --workload workload --shape close --members 6000 --securities 100000 --skew 1.28 \
        --obligations 30000000 --cycles 4 --cycle-ms 300000 --seed 10901 --shares 4 --share N
    korvane init --hosts hosts.txt --dir cluster --workload workload/share-0 --shards 8 --begin-in=30s
    KORVANE_LOG=debug bench/host.sh serve HOST          # with bench/phases.py sample beside each node
    bench/host.sh drive N --first DRIVER:7100 --venues 0.9
    go run ./bench/market tally workload/share-N record/share-N > N.json; go run ./bench/market cycles ?.json
    bench/phases.py report cluster/genesis.json LOGS

`korvane check --join` found all seven promises kept, over 120 million obligations. The history was not audited. An authority peaked at about 7 GB of memory in the full cycles.

## How long it took

| cycle of 30 million | finality, ms | times the limit | settled in it | acknowledgement p50 and p99, ms | the same in its last 10 s |
| --- | --- | --- | --- | --- | --- |
| plain | 1,431 | 6 | 96.9% | 351, 1,571 | 395, 1,458 |
| a new issue | 29,250 | 124 | 95.2% | 347, 805 | 366, 595 |
| first rush | 1,997 | 8.5 | 78.5% | 328, 934 | 13,566, 17,921 |
| second rush | **306,749** | 1,300 | 84.1% | 338, 10,415 | 11,080, 14,437 |

**The limit for finality is about 235 ms.** Eleven one-way trips of 15 ms lie on the path: the cut's shares, three to order it, the lock, the receipts, three to order those, the certificate, and the word to a member.
To those we add 70 ms, the floor that a review of 68e3ceba counted for the work after the cut-off at this size. We did not count that again.
That review's floor for intake is 0.6 µs for a venue's row, so a million a second need 0.6 of an authority's eight cores. In the rush the node used 4.8.

## The phases

Times are in ms after the cut-off: when half, 90% and all of the hosts had finished. 90% is the sixth of seven authorities, or the third of four replicas. TitleNet was always the later ledger.

| phase | hosts | plain | new issue | first rush |
| --- | --- | --- | --- | --- |
| the cut is ordered | authorities | 74, 75, 119 | 135, 139, 140 | 83, 88, 88 |
| the book is tallied, after any draft that is still running | authorities | 100, 133, 182 | 26,760, 27,111, 27,736 | 97, 102, 104 |
| it is netted | authorities | 833, 1,166, 1,190 | 27,589, 28,342, 28,780 | 1,406, 1,685, 2,756 |
| the lock's legs are fetched and ordered | TitleNet | 1,210, 1,214, 1,233 | 28,418, 28,419, 28,423 | 1,734, 1,738, 1,753 |
| the bonds are locked | TitleNet | 1,267, 1,281, 1,308 | 28,768, 28,802, 28,804 | 1,786, 1,787, 1,808 |
| the certificate is signed | authorities | 1,390, 1,395, 1,395 | 29,117, 29,429, 29,483 | 1,955, 1,961, 2,884 |
| it is applied | TitleNet | 1,414, 1,416, 1,418 | 29,234, 29,237, 29,246 | 1,982, 1,983, 1,985 |
| after finality: the council takes its next entry | authorities | 2,306, 2,622, 3,131 | 31,376, 31,732, 31,906 | 5,605, 5,901, 8,875 |

## What the hosts did, up to the 90%

Each host's counters were sampled every 25 ms. The shares are of all its cores. "Other" is the tunnels, the kernel and the sampler.

| stretch | hosts | the node | other | stolen | idle | sent, MB/s | disk busy | the idle cores wait for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the first rush | authorities | 60% | 8% | 8% | 25% | 21 | 18% | calls that wait their turn, it seems; not measured |
| plain: netting | authorities | 42% | 6% | 4% | 48% | 3 | 13% | the repair of the last draft |
| first rush: netting | authorities | 50% | 5% | 13% | 32% | 7 | 14% | the same, beside the rows that missed the cut |
| new issue: the draft | authorities | 39% | 8% | 6% | 47% | 3 | 15% | `chooseByPrices`, on less than one core in a profile of 4 s |
| plain: fetching legs | TitleNet | 4% | 3% | 1% | 93% | 0 | 2% | the authorities' legs |
| plain: locking | TitleNet | 20% | 4% | 1% | 75% | 4 | 6% | the lock, on about two cores |

No link or disk was near its limit. Authority 0's profile of the rush has 25% in applying rows to shards, 21% in signatures, 17% in checking rows, and 10% in hashing.

## Why the last were last

- **Netting's tail is slower hosts.** All seven do the same work. The last was authority 5, then 0, then 3, and in the first rush the authorities lost 13 to 20% to neighbours. Five make a quorum, so the tail cost finality about 30 ms in the plain cycle, and 130 in the rush.
- **The new issue was more work, begun too late.** Its first draft began 11 s before the cut-off and took 38 s.
- **The second rush waited for an outage that never was.** The authorities declared one with no fault. The cut was held for 4.3 s, the first attempt was aborted, and the cycle then waited five minutes "for members to fund".
  The next cycle took 21 s, and the four after it each took two attempts and 1.5 to 5 s. We did not find which nodes looked absent.

## What to speed up, in order

1. Load must not look like an outage. It costs a whole cycle.
2. The deep search must leave the path, and use all cores. Half of them are idle while it runs.
3. Intake took under half of the first rush before its cut-off, by the count of what settled. The rest waited up to 18 s.
4. The repair after the cut-off takes 0.7 to 1.3 s, and fetching legs 0.2 to 0.3 s. Together they are three quarters of a plain cycle.
5. Recording outcomes holds the council for 0.9 to 3.6 s after finality.
