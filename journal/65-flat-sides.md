# Flat sides

## The problem

Six million sides must be able to wait. Each took 1 KB of memory and up to 300 bytes of every checkpoint, so the default total was 200,000.
A matched trade wrote six records, three of them copies of a row, and took 890 bytes on disk. Keeping and matching were a third of an authority's work for it.

## What was built

- **A side's only copy is in its batch.** A 10-byte key leads to its row, as for identities. The side that completes a pair under a trade id has no key, since its
  identity leads to it. Answers are worked out again from the rows. So such a trade writes three short records. One without a trade id writes six.
- **Memory has 72 bytes of each waiting side**, in arrays without pointers, and about 20 more in the orders that find it. The rows of the newest 262,144 are cached.
- **Pages of 1,024 waiting sides are written once**, and only if 64 other pages are unwritten. A snapshot has those 64, and a bit for each side that has left any other.
- **The first 524,288 of the total are divided as before**, so the switch changes nobody's room under the old default. Three quarters of the rest are common.
- **Version 1 uses the same tables**, with its own records and snapshot. At the switch each waiting side is copied to a record, since its batch's signatures have no checksums.

## Measured

`BenchmarkMatchedTrades -retained 400000`, in µs of processor time, with checkpoints and merges. The three programs ran once, side by side, on a host that was
being denied a quarter or more of its cores. Trust only the ratios, and the last step is within the noise of one run.

| | keep | match | a trade | retry of the earlier side | of the later |
| --- | --- | --- | --- | --- | --- |
| 90878896 | 19.0 | 28.0 | 46.9 | 58 | 47 |
| flat tables and short records, with hashes in lanes and packed rows, which came in between | 5.8 | 8.7 | 14.5 | 82 | 29 |
| and the index's radix sort, filters without branches, and a heap without an interface | 5.4 | 8.2 | 13.7 | 74 | 28 |

The estimated floor of judging, matching and the index together is under 0.1 µs, and the target 4.5. The profile is now flat.

On 15 processes and four such cores, overloaded at 6,570 trades a second, an authority spent 48 µs on each (115 before, on four cores on another day).
The disk had **313 bytes a trade**: 238 in blobs, 52 in the shard's folder, and 23 in the log and the council's. That run had 400,000 trades, and three checkpoints are part of it.
A million waiting sides took 141 MiB with the 48 MiB cache, and had a snapshot under 2 MiB. So nine million should take 850 MiB.

## What it costs

- A restart reads every live page and builds the tables again. So it does grow with what waits, though it reads no row.
- A retry of a matched earlier side reads both rows, and is slower than it was. A list reads a row for each side, outside the shard's lock.
- A flood that expires, or whose key is replaced, gives its room back over many batches. A retention cut-off or a repair of the schedule still drops all that it must at once.
- A proof reads the earlier side's batch, which may be archived some days before the later one's.

## What lost, by reasoning

- **Everything on disk.** Records are written once and cannot be scanned. The head of a band's queue, and each pair's list, change with every match.
- **A record of waiting sides for each batch.** A real market's batches have a few rows, so a restart would make a million look-ups.
- **A pair without the earlier side's seal** saves 32 bytes. One proof would then read up to 4,096 other batches, perhaps archived.
- **Half of the total in portions**, as elsewhere. Six million common sides would need a total of 13 million.
- **Freeing all expired room at the cut.** One sender could put a walk over four million sides between a cut and finality.

## How it was checked

Six seeds of mixed sides gave the same answers, records and snapshots in version 1 as 90878896 does.
`TestEveryVersionTellsSidesAlikeThroughASwitchAndRestarts` holds version 2, and a switch, against version 1.

## The attempt to break it

- **A place had 112 bits**, so 2^56 hashes would find a trade id whose slot is also one of the sender's bands. `inSlot` takes the first side of a chain, whose order
  depends on the secret hash and on restarts, so one replica could match where another did not. This was found by reading, and not reproduced.
  A place now has 160 bits. A side takes 80 bytes, a million take 150 MiB, and nine million should take 920.
- **Short keys collide** after about a million hashes. `TestSidesThatShareAShortKeyAreNeverConfused` grinds a pair, and found nothing wrong.
- **A cut** releases at most 4,096 sides. A snapshot visits each page, and encodes only those that changed. An empty cycle was 33 s late in a run with 600,000 sides
  on a starved host. That was a backlog: 47 cycles ended in 69 s, and lateness grew from 12 s.
- The index's sort, merge and filters were only read.

A second attempt went for archived days, state sync and mass expiry. It found no lost side, wrong answer or fork.

- **`Apply` needs no archived day.** A side is taken at most a day before its trade date, and a day is archived only when the retention cut-off is two days past it.
  `TestSidesNeedNoArchivedDayThroughRestartsAndWipedDisks` plays ten days on a real archive, with 80,000 sides that wait, a key replaced, and the switch.
  It fails if the cut-off sweeps nothing, if a forgotten side is looked up, or if a restart loses its place in a sweep. Its checkpoints imitate a follower's, with no network.
- **Only the proof of a trade that has outlasted its trade date reads the archive.** It is the same proof as from memory.
- **Version 1 is as 49ec826.** Three seeds of those days, with 12,000 sides and in one a repair, gave the same answers, statuses, lists, records and 120 snapshots in both.
- **Version 2 answers as version 1 does**, with the switch at any of three points. A list's first page differed once, after a flood expired: a page counts the
  sides that it looks at, and version 2 drops dead ones later. The whole lists were equal.
- Only read: a damaged batch being fetched again, a proof while the archive folder is away, the audit and exports of archived days, and a worker or standby taking over.
- `SIDE_LIMIT` gives no time at which to retry, and no document promises one. Room comes back when sides match, are withdrawn or expire, and only the last has a known time.
- Open, with a test: [sides dropped at once](bugs/sides-dropped-at-once.md).
