# The baseline

The baseline is commit `b46afb6`, the first that settles the brief end to end. Later versions are measured against it.
Its first attempt takes every obligation, and it learns who is short from the refused lock.

Twelve cycles of 40,000 obligations, `cycle_ms` 5000, 3% short, seed 11, and four more cycles in which the last are
carried and rejected. All 15 processes ran on one quiet 32-core AMD EPYC virtual machine, with real syncs. The two rules
took turns, three runs each, and every record passed `korvane check`.

    korvane generate --workload W --seed 11 [--exclusion member]

| rule | finality p50, ms | worst, ms | acknowledgement p50 / p99, ms | value settled in the first cycle |
| --- | --- | --- | --- | --- |
| obligation | 102.5, 100.3, 103.5 | 131.0, 122.0, 119.8 | 20 to 21 / 33 to 35 | 97.53% |
| member | 254.5, 186.5, 197.2 | 462.4, 247.4, 237.1 | 20 to 22 / 35 to 48 | 0.02% |

Every cycle took two attempts. An authority used 176 to 189 µs of processor time for each obligation at this rate,
8,000 a second, most of it for the log and for small batches. Its peak memory was 360 to 562 MB, and once 1,205 MB.

Under the member rule almost nothing settles, as the starting design predicted: shortfalls are spread over all firms,
and leaving out one makes its counterparties short in turn. Each cycle then carries 120,000 obligations, which is why it is slower.

## What it got wrong

**It collapsed on two cores.** The demo's cycles settled 24,688, then 10,968, 4,346 and 2,909 obligations, with both cores
busy. Three things fed each other. The gate let in 32,768 rows at each authority, which is many seconds of work there. The
SDK, hearing nothing, sent them to other authorities as well. And an authority that was slow to vouch for a batch was sent
it again, and checked it again. A queue bounded in rows is not bounded in time.

Now the gate halves while answers take over a second, a batch is checked once however often it comes, and only three
batches may await their witnesses, so that a slow machine makes fewer and larger ones.
