# Workloads of 600 million rows

`generate`, `replay` and `check` each held a whole workload in memory. The check took 24 GB for 90 million rows, so two cycles of 300 million would have
taken 160 GB, and a test host has 32 GB of memory and 32 GB of disk. The trades alone are 33 GB as CSV, so no host can even store them.

## A workload is the sum of its shares

| option | why not, or why |
| --- | --- |
| Stream the rows through every step, and sort on disk to find twins | One host would still read all 600 million rows, and could not store them. It would also have meant rewriting the rules about twins, which are the check's most delicate. Reasoned only. |
| Divide by time | A retry or a conflict can come any time after its twin, and every driver must send at every moment. Reasoned only. |
| Divide by the service's shards | The check must share no logic with the service, and a driver would then load only one worker at each authority. Reasoned only. |
| **Divide by a hash of the trade id** | All the rows of one identity are in one share, so every rule about rows works on a share unchanged. Drivers already divided their work that way. |

A share is an ordinary workload folder in CSV, with one more key in `workload.json`. Opening balances add up, and events and trades are put together. So there is
no second format, and an undivided workload is the case of one share. The unit of streaming is the share and not the row: one host can make or check any number of
shares in the memory of one, but a driver holds all of its share. Only `generate --divide` goes row by row.

**Making them.** Each share is generated without the others. It funds its own trades, and what covers every share at any cut also covers their sum. That gives
ordinary accounts somewhat more than an undivided workload would, which changes nothing, because they are never short in either. It does not work for the `tight`
shape, which is therefore refused. The price is at the start of a replay: an account is opened once by each share that needs it, so 15 shares mint 32 million
postings. Undivided workloads are the same, byte for byte, as before.

**Playing them.** Each driver funds and plays its share, asks for the status of each of its rows, and reads its part of the final balances. Driver 0 keeps the
time and tells the others what the council and the ledgers said of each cycle. Rows are not signed before the servers start: a signature covers the genesis, which fixes the
time of the first cut-off, and nine rows in ten have no signatures of their own.

We could have read outcomes by exception, which costs the service far less. But every driver would then read every other driver's exceptions, and the outcome of 97% of
the rows would be inferred. Asking for each status divides evenly, and has the service report every row.

**Checking them.** The check now has two stages, and both run for every record. The first judges each row of a share. It keeps each account's movement in each cycle,
the obligations that were left out, and the final balances. The second adds those up, and judges cycles, accounts, events and reads as before. Division adds three
ways to go wrong, and each is refused or reported: a share that is missing or repeated, a row in the wrong share (whose twin would go unseen), and shares that
disagree about the cycles.

Every record in the check's tests, good or broken, is now checked whole and in three shares, and both ways must find the same number of violations of each promise and
the same figures. The percentiles stay exact, because waits are counted by the microsecond and the counts add up.

The rewrite found one fault in the old check. It added up what an account owed in the order of the rows, and put the parts of shaped rows last, so the running totals
by which it judges a refused withdrawal could be out of order.
We found that by reading, and have no record that shows it.

## The runs

[PERFORMANCE.md](runs/performance-of-version-1.md#a-million-a-second) has the figures of runs E, F and G. Each was made once, and none was discarded. Together they took 263 core-hours.

A tenth of the rate on all the hosts would have shown nothing about intake, so the rehearsal had a tenth of the rows in a cycle, two fifths of the workers and two fifths of the rate. It
predicted the workers' load well: a peak of 3.3 cores in the burst, against 3.6 at full size. It did not predict the acknowledgements, whose p99 nearly doubled with the same load on each
worker. There were then 20 shards in place of 8, and bursts of 30 s in place of 7.5 s. We did not tell those apart.

**Wrong guesses.**

- We expected 15 s to finality, ten times the rehearsal's. It took 10.1 s and 8.1 s. The legs grew only four times, which may be why.
- We expected the cycle with lost hosts to be the slower. Every council process netted it a sixth to a half quicker than the first. We suspect memory that was touched for the first time in the first cycle,
  and have not shown it.
- We expected funding to take 65 s, from the rehearsal. It took 105 s, and slowed down as it went. Honest TitleNet replicas meanwhile warned eleven times that a peer
  "has forwarded too many entries that have had no effect". Nothing was lost, but that warning should not appear under honest load.

Reading 600 million statuses took 315 s on 29 workers, each of which gives reads half its cores. That is over half as long as the trading took, and is the price of having every row reported.
