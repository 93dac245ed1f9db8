# 86 Intake under overload

**Problem.** Offered more than a cluster takes, sides seemed to collapse ([75](75-crowds-spares-and-one-queue.md)). **This explains much of that, and cures none of it. No target was gained.**
Every figure is from one run with four shards, by `bench/overload.sh`, which checks no record and retains nothing beforehand.

## What collapses

The network goes on taking sides, but not the oldest ones first. A trade counts only with its later side, which another handle sends, and a call of `Submit` returns only with its slowest shard.
On four cores, the SDK was made to log each reply. Offered 45,000 trades a second, it had 67,000 to 97,000 sides answered in each of the first three stretches of 3 s. That would make 11,000 to 16,000 trades a second, but only 2,600 to 6,100 were reported.
In those 9 s about 2,300 calls were refused and 300 answered. Each refusal shrinks its window, so the windows fell from 28,672 rows to about their least, 256. That run already had one size for all of a handle's lanes.

It is not peculiar to sides. With the SDK as it is, venues' rows were reported at 18,000 to 49,000 a second for 28 s, and then at 200,000, which is twice what those cores can take.

## Two designs, both taken back

Four busy cores with IFMA, offered 30,000 trades a second for 12 s. The host's noise is as large as any difference.

| | trades a second, in each 4 s | p99 wait of the first 4 s | stolen |
| --- | --- | --- | --- |
| as it is | 12,626, 22,276, 6,238, 27,442, 21,417 | 11.5 s | 5% |
| one size for all lanes, one shrinking for each call, and retries only within the window (18c2dfbc) | 13,241, 17,663, 7,382, 22,120, 29,594 | 10.2 s | 12% |
| the first two of those, and the oldest flight calls first (b2ce9263), beside a compilation | 8,316, 4,792, 6,166, 6,913, 10,886, 8,464, 44,464 | 22.6 s | 15% |

Both keep the windows above 14,000 rows, and the handles' shares about equal. But some early rows still wait for most of the run. We guessed that their longer back-off was the cause, and the second design did not bear that out.
The third figure of each row includes a cut-off, at which floods are held. Authorities refuse the call that would be served last, which favours small calls over old ones: look there next.

## On 32 quiet cores with AVX2

| way | offered | saved a second, in each 4 s | µs at an authority | idle | cores that the driver took |
| --- | --- | --- | --- | --- | --- |
| signed | 400,000 | 369,700, 288,900, 341,400 | 10.3 | 11% | 1.5 |
| sides | 260,000 | 83,547, 120,238, 68,214, 101,802, 105,958, 170,242 | 30.2 | 6% | 4.8 |
| venues | 1,100,000 | it met our limit of 80 s | | 12% | 6.8 |

| share of an authority's profile, with the floor in µs from 64 and 75 | signed | sides | venues |
| --- | --- | --- | --- |
| signatures | 56% (0.7 with IFMA) | 24% (3.2) | |
| the shards' threads: judging, matching and the index | 12% (0.07) | 43% (0.1) | 29% (0.07) |
| hashes, partly within those | 8% | 8% (0.3) | 23% (0.13) |
| checkpoints | | 5% | 8% |

**What stands in the way** is the processors, since the host is nearly full. The widest gap is matching, at 13 µs a trade. Two leads were read and not tried.
A volume's table begins at half the size that it will need, and `table.place` has 4 to 5% of each profile. `sideList.seek` has 5% of sides, and reads a side for each comparison.
