# 119. Load is no outage

## The problem

[On 15 hosts](109-where-the-time-goes.md) with no fault, a rush made the authorities declare an outage, and a cycle was final after 307 s. Nobody knew which nodes had looked absent.

We logged every pulse that said otherwise than "working", and overloaded 15 processes on four shared cores, with `GOMAXPROCS=8`:

    korvane generate --workload w --shape close --obligations 1500000 --cycles 3 --cycle-ms 12000 --seed 11902
    korvane replay --workload w --record r --shards 8 --venues 0.9 --rtt 30ms

**All seven authorities had said so of themselves.** Blocks had been taking about 300 ms, and then one needed a second round, and took 1.5 s. Each log had then "stood still for a second".
In another run the pulses themselves came up to 1.7 s apart. A third of that load gave no outage, though acknowledgements took 5 s.
We did not repeat this on 15 hosts, so the cause there may have been another.

Every test of absence was a fixed second, and load stretches everything. Two more were found by reading. One late heartbeat made a pulse say that there was no quorum, even while blocks came. And a shard was unserved after one slow write, or one slow block at a worker.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Five or ten seconds for everything | No. A calm service that took no trades for three seconds would go unnoticed. |
| Take a node that is heard on its link for present | No. One with a hung disk is heard. |
| Go by the process's use of the processor | No. When the log stalls, intake's window fills and the process goes idle. The simulation has no such figure either. |
| Go by how late timers wake, as [heartbeats do](bugs/unrest-feeds-itself.md) | Not alone. They were 1 to 15 ms late while that block took 1.5 s. |
| Let each thing that is watched earn patience by how late it has been when it did move | Chosen, for the log, each shard and the timers. |

Patience is ten times the third worst recent lateness, from 1 to 10 s. A pause, or one or two failed proposers, earn nothing.

Only a node's own timers excuse its silence, and only for 3 s. Slow blocks could not: a minority can cause them, and so does any fault, so the next kill would be missed.
The pulse says how long it holds, since the authorities may be at ease while a ledger is starved. A starved authority also reads everybody late, and allows for that.

## What a faulty minority can do

| | |
| --- | --- |
| Feign an outage | No, as before: it takes more absent nodes than can be faulty, and five authorities. Stalling the log for a second used to do it, and now stops working after three slow blocks. |
| Hide a kill, a pause or a cut | No. What its pulses hold excuses only its own silence, and it could always say that it works. |
| Hide a stall among nodes that answer | For up to 10 s, by first slowing three blocks. Load that delays rows for as long was never counted either. |

## Results

The workload above ran for 75 s, twice with each build, alternately, on a host that had other work.

| | authorities that found the service away | cuts held |
| --- | --- | --- |
| before | 7 and 7 | 3 and 2 |
| after | 0 and 0 | 0 and 0 |

Cycles still took up to 12 s there, for want of cores. [Entry 120](120-one-more-try.md) makes a false outage cheap too.

## What remains

- A stall of over a second that comes with no warning still counts. No trade was taken in it.
- A stall that outlasts its patience is told only from then on, so up to 9 s of it are not measured.
- A starved node that is killed is missed for up to 10 s. That time is then counted in full.
