# Storing bulk and history

Every obligation costs one lookup that nearly always misses, and one insertion, in the index of identities. Plain
Pebble took 10 to 15 µs a key, out of 40 µs for everything that an authority does with an obligation. The aim was 4 µs
at 11.5 million keys, with flat memory, a quick start, and no long delays to the syncs of consensus on the same disk.

All figures are from a shared 32-core virtual machine whose ext4 has no journal. Most are single runs, and other work
was often running, so small differences mean little.

## The index of identities

11.5 million keys of 27 bytes with values of 18, sealed every 10 MB, on four cores. CPU is the whole process's. Pebble
v2.1.7 had no WAL or compression, 12-bit Bloom filters at all levels, a 64 MB cache, and one ingested table for each seal.
Its figures leave out the open volume, which ours include.

| option | CPU a key | peak memory | written |
| --- | --- | --- | --- |
| Pebble, `Get` (stopped at 10.7 million keys, after 100 s) | 14.7 µs | 308 MB | 3.2 GB |
| Pebble, one reused iterator and `SeekPrefixGE` | 6.9 µs | 209 MB | 2.4 GB |
| Pebble with no lookups at all; compaction fell behind, to 31 tables a lookup | 1.4 µs | 50 MB | 0.9 GB |
| **Our runs (`internal/disk/index`)** | **2.9 and 3.1 µs** | **96 MB** | **1.1 GB** |
| Our runs at 100 million keys, on an overloaded machine | 5.4 µs | 236 MB | 13.2 GB |

The third row is the floor for Pebble behind one filter of all keys. That would probably meet the budget, but we did
not build it: such a filter grows with every day of history, must be saved in step with the index, and must be loaded
and verified at each start.

We wrote the index ourselves because the job is much smaller than Pebble's: no deletions, ranges, snapshots or log, and
it can be thrown away. Each addition is one sorted file, and eight of a size are merged. There is a filter for each
10,240 neighbouring keys, so those of past trade dates are never touched. Each 64-byte line of a filter has its own
checksum and is verified when it is asked, so nothing is loaded at the start and a flipped bit cannot become a false miss.

| `go test ./internal/group/archive -run - -bench .` | 11.5 million keys | 100 million |
| --- | --- | --- |
| Open | 0.6 ms | 2.3 ms |
| Miss at the end of the day | 2.5 µs | 7.7 µs |
| Hit | 11 µs | 17 µs |
| A wiped node indexes 50 volumes in one call; then a miss | 3.1 to 3.5 s; 0.45 µs | |
| The same one at a time, with merges still running; then a miss | 1.7 to 2.1 s; 2.2 µs | |
| Index one tiny volume | 1 ms | |

We guessed 1 µs a key. The profile shows why that was wrong: lookups are 55% of the time, and the largest single cost is
fetching one filter line from memory for each run. Sorting at the seal is 18%. If more speed is needed, look up many
keys at once so that those fetches overlap.

## Blobs

Small blobs are appended to 32 MB segments, and the same index says where they are, so Pebble is not used here either.
Blobs over 2 MB get a file each: in a shared file, a small blob's sync would have to flush the large one too.

**Preallocation.** Seven writers each append 4 KB and call `fdatasync`; two runs.

| file | p50, ms | p99, ms |
| --- | --- | --- |
| **plain appends** | 0.48, 0.59 | 0.80, 0.95 |
| `fallocate` first | 0.42, 0.45 | 0.77, 0.81 |
| filled with zeros first | 0.27, 0.30 | 0.56, 0.62 |

We append plainly. `fallocate` saves about 0.1 ms, and zeros save 0.25 ms but write every byte twice. Neither shows in an
acknowledgement of tens of milliseconds. On a file system with a journal the gap may be wider; that is not measured.

**Pacing.** Seven writers each store 16 MB at the same moment every second, as replicas do at a checkpoint, while a
neighbour appends 4 KB and syncs; two runs.

| bulk is written | neighbour's p99, ms | worst, ms |
| --- | --- | --- |
| at once, then synced | 0.6, 4.2 | 66, 57 |
| with `sync_file_range` every 1 MB | 1.8, 5.2 | 24, 23 |
| **every 256 KB** | 2.7, 3.9 | **5, 9** |

So large blobs, runs and merges all go through `disk.Paced`. On a busy machine, a neighbour's p99 and worst sync were 6.6
and 11 ms before, and 7.8 and 43 ms during, the wiped-node benchmark, which also merges and deletes a day's runs.

| `go test ./internal/group/blob -run - -bench .`, busy machine | p50 | p99 | worst |
| --- | --- | --- | --- |
| Put of 4 KB, alone | 0.5 ms | 6.4 ms | 10 ms |
| beside 32 other callers, at 11,000 blobs a second | 2.1 ms | 11 ms | 22 ms |
| beside 16 MB volumes back to back, at 220 MB a second | 0.6 ms | 7.1 ms | 13 ms |

Opening a million blobs (1 GB) takes 12 ms, plus the reading of the last segment or two. With the index lost it takes 2.8 s.

## Bugs found

- The model test copied part of a segment to its end, as a misdirected write would. A rebuilt index pointed at the copy,
  so losing the copy lost a blob whose own record was intact. Records now carry their offset.
- Thinking that through showed another. `Put` took a blob with good bytes and a damaged header for a duplicate, so it
  would have vanished at the next rebuild. Reads now check the header too.

## Known limits

- A lost or damaged blob index is rebuilt from every segment while callers wait, which takes longer as history grows.
- Damage is found when the bytes are next read or merged. Nothing scrubs in the background.
- A merge needs as much free space as its inputs, and starts again after a restart.
- The tests kill processes and build the files that a power cut could leave. They do not drop unsynced writes.
