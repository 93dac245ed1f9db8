# 63 Signatures and hashes in lanes

**Problem.** A profile of seven authorities near saturation gave signatures 21 of the 35 µs that an obligation cost each. The library does one point's
arithmetic at a time. A prototype with one signature in each lane of AVX-512 IFMA was ten times as fast, but served no other processor. Authorities
will have different processors, and one disagreement about a crafted signature would split them.

**Choice.** The code in Go works on eight lanes, and is the same for IFMA and AVX2. One generator describes each kernel once, and writes it for both: AVX2
runs it twice, on four lanes. The two hold numbers alike, and differ in the product of limbs and a few shuffles. The generator tracks each limb's bound,
and stops if one could overflow. Other processors keep 49ec826's code, and keys are still judged by it everywhere.

## Figures

µs for each signature, on one core of a virtual Zen 4 at about 3 GHz, whose host took over half of the time. So each figure is the best of several runs, and
differences under 10% mean nothing. Signers are Zipf 1.1 among 600 (`BenchmarkVerifyAll`). A star marks the quickest single run of `BenchmarkStages`.

| batch | 49ec826 | IFMA | AVX2 |
| --- | --- | --- | --- |
| 1 | 40 | 19 | 32 |
| 5 | | 6.8 | 11* |
| 8 | 27 | 4.5 | 9.9 |
| 128 | 15 | 2.6 | 6.2 |
| 2,048 | 10.3 | 1.6 | 3.0 |
| 8,192 | 10.1 | 1.3 | 2.7 |
| 32, one forged | 38 | 5.3 | 9.4 |
| 2,048, one forged | 16 | 2.7 | 6.2 |
| 2,048, all forged | 70 | 6.3 | 12.7 |

The floor of 0.33 µs was worked out for Zen 5, which issues two IFMAs of eight lanes in a cycle. Zen 4 issues one, so its floor is 0.66. We first took the
difference for a fault in the port. AVX2's floor here counts its vector instructions, at four a cycle.

| stage, at 1,024 signatures by 250 keys | IFMA | floor | AVX2 | floor |
| --- | --- | --- | --- | --- |
| one squaring of eight lanes, ns | 12.6 | 10 | 29 | 22 |
| SHA-512 and R's square root | 0.53 | 0.38 | 1.23 | 0.85 |
| buckets, with 1.5 terms a signature | 0.64 | 0.35 | 1.40 | 0.70 |
| scalars | 0.05 | 0.03 | 0.05 | 0.03 |

The buckets are furthest off. IFMA's floor counts only the 350 multiplications of an addition, of 870 vector instructions, and a fifth of the additions only read the buckets out.

## Each change by itself

- **Doubles for AVX2's products.** The usual way is ten limbs of 25.5 bits (85924be9). A fused multiply-add gives both halves of a product of 51-bit limbs
  exactly, in five instructions with the sums, where those take eight. A batch fell from 3.8 to 2.9 µs, and a doubling from 400 to 298 ns. We expected a fifth off
  a squaring, and got nothing. It also removed a second way to hold numbers.
- **Tables in eight parts.** A key has the multiples of 2^(32i) times itself, so a single check takes 28 doublings and not the prototype's 124, and a lone signature
  fills all eight lanes. By the kernels' times that is 18 µs against about 45 for one signature, and 31 against 45 for five to eight. Single checks now beat a sum up to 48 rows.
- **The search follows one branch.** A single check costs only five times a row of a sum, so halving stops where both halves fail. No batch costs over two sums and a single check a row.
- **SHA-256**, in ns for a tree's node and for 201 bytes: the standard library 150 and 230, eight lanes of AVX2 107 and 182, two interleaved streams of the
  SHA extensions 57 and 103, and sixteen lanes of AVX-512 57 and 94. Eight lanes stay for processors without the extensions. Lanes end at different blocks, so messages need no sorting by length.
- **A list scheduler in the generator lost** (fa6492f8). Looking 12 instructions ahead gained 0 to 10%, within the noise. Looking 100 ahead spilled registers, and cost AVX2 25%.
- Reasoned, and not built: windows of 11 bits, which pay only above 6,600 terms and leave the cache; shorter weights, which weaken the check; avo, which does not spill registers.

## What a hostile sender can cause

There is no cache to flush: what a key needs lives with the key, and keys come from the genesis and amendments. A key's first signature costs 36 µs more (56 with AVX2). Its
first single check costs 72 µs (152) and 8 KB, where 49ec826 kept 1.5 KB. So forgeries in all of 6,000 members' names cost a process 48 MB and about a second, once. A key's
place in a sum's hash table is random.

## Checks

Each kernel is compared with math/big with its limbs at their bounds, and sums and single checks with the library's points, since a right verdict can hide a wrong sum.
All paths are compared with a library's ZIP-215 on crafted batches, and in a cluster that needs all three for a quorum. The kernels' tests also passed on an emulated Haswell,
which has neither AVX-512 nor the SHA extensions. Existing tests changed in one place: edsig's `checkAgreement` now also runs every path.

The log's votes, its blocks' makers and the notices between nodes sign longer messages, some by another rule. They keep their libraries.

## The attempt to break it

A reviewer who wrote none of this read the generator and the code in Go, and found no wrong verdict. The kernels regenerate byte for byte.

- **Fuzzing:** 10,488 more batches on all paths, and 160,510 sets of hashes.
- **Rounding and signals:** eight threads, one for each rounding mode with and without flushing to zero, shared keys under the profiler's signals and constant
  collections. On 3,283 crafted batches of up to 16,384 rows (3.4 million, drawn from 6,000), both kernels agreed with the library. The test needs assembly of its own, and was not kept.
- **A lone signature**, five alternate runs on a busy host, in µs: 49ec826 40 to 56, AVX2 32 to 48 (median 36 against 48), IFMA 21 to 24. An earlier 69 for AVX2 did not recur.
- **Found: a key that is not kept pays for its tables at every check.** Governance parses an operator's former keys anew for each ballot that it ignores, which a Byzantine proposer can send.
  With AVX2 that took 517 to 808 µs and 28 KB a key. `VerifyOnce` uses the library, in 48 to 103 µs and 1.7 KB (`BenchmarkFreshKey`). No other caller drops a key that it has checked with.
- **Not reached:** a real Intel processor. The generated assembly was tested, and not read.
