# 55 One way to the disk, and a disk that fails from a seed

## The problem

Twelve of the first 290 bugs were disk faults, and each was found with root, thin volumes and minutes of real time. A node made about 110 direct calls
in 35 files, so nothing could stand between it and the disk.

## Who chooses the file system

| option | what it costs | |
| --- | --- | --- |
| Pass one to everything that opens a file, as Pebble does | A parameter or a field in the stores, the log, the small files' readers and all their tests, while those were being changed | Reasoned, and not built |
| One for the whole program | Nodes in one process could not have different disks | Reasoned |
| **The path chooses, as with a mount** | `os.` becomes `vfs.`, and no signature gains a parameter. The table of mounts is global | Chosen |

With nothing mounted, a call costs one atomic load and a call through an interface, and then makes the same system call. That was not timed.
Each life of a simulated process has a path of its own and the next has a copy of the disk, so a dead process's goroutines can reach nothing that counts.

## Whose file system

Pebble's `vfs` at v1.1.1, which CometBFT already pins, was weighed by `go list -deps` and by reading. It would add eight modules that the program does not link
(Pebble, `cockroachdb/errors`, `logtags`, `redact`, `sentry-go`, `gogo/protobuf`, `kr/pretty`, `kr/text`) and `go-internal`, which only tests use.
It has no `Seek`, `Truncate`, `Chtimes`, open folders or mapping, all of which a node uses. Its disk in memory loses everything unsynced or nothing, so it tears no write.
It has no state in which a page is cached, clean and not stored, and that state is [disk-1](bugs/disk-1.md). So the disk was ours to write either way, and the interface is a copy of the
few names that we use of package `os`. CometBFT opens no file here, because the stores and the WAL were already ours.

## What the disk assumes

No more than POSIX. Syncing a file does not store its name. Unsynced names survive in any combination, though a rename is whole. Unsynced pages survive in any combination, and are torn between sectors of 512 bytes.
A test holds it to the real disk, step for step, when no fault is set.

It is kinder than a real disk in three ways. A page that was written twice survives as its last version or its synced one, never the one between. A failed sync of a folder
loses nothing. A mapping is a copy, so it sees no later rot, and an unreadable page in it is zeros and raises no fault.

## Old bugs put back

Five were chosen after the disk was built and before any was tried, but the faults were written with them in mind: `refuseFiles` aims at the spare file and at merges.
So this shows that the simulation can reach and judge such bugs, and not that it would have thought of them. Only seeds that deal the fault were played.

| bug | seeds that passed first | what failed |
| --- | --- | --- |
| disk-1 | 5 | A ledger never settled again |
| disk-3 | 5 | Replicas stopped after their disks had room |
| disk-sound-blocks-dropped | 27 | The run never came to rest |
| disk-full-merge-called-damage | 2 | Replicas asked for a restart |
| log-8 | 4 | The run never came to rest |

**disk-1 was missed at first**, in 8 seeds and then in 28. By reading, a small block shares its page with the next, whose sync stores both, and a checkpoint soon covers a lost one. The fault now fails the sync
of a large block first, and cuts the power within a cycle of the restart. disk-sound-blocks-dropped fell to 3 seeds of 4 with files of 1 MiB. The simulation's are now 16 KiB, which leaves few blocks behind the damage.

A store alone is far cheaper to crash than a network. `simdisk.Lives` gives the block store, the blob store and the archive hundreds of lives in a few seconds, and found disk-1 at the eighth seed, disk-4 at the 27th,
and a missing sync of a folder or a run within three. It found nothing in the code as it is.

## What went wrong

The first such test copied the disk and only then marked the crash, so a sync between the two seemed to count. That failed 2 runs of 8 with a loss that was none.

A nil `*os.File` fails each call with an error, and a nil interface panics. The log relied on the first after a failed open, in two places.

## Unknown formats

A file with a good checksum that did not parse counted as damage, and was deleted or replaced. The folder's label should stop an older program first, but it can be lost, and the archive folder has none.
Such a file now stops the node. Putting a version in every file was not possible, because version 1 must write the same bytes as before. Stopping at every unknown name
was turned down, since `lost+found` or an NFS client's leftovers would stop a node. A segment has no checksum as a whole, so a later one must differ in its name.
Only the WAL's first record is held to this: later ones are peers' messages, and one that could not be decoded must not keep a node from starting.

## The attempt to break it

The seam was read against the calls that it replaced, and makes the same ones. Two kinds of mere damage passed for a later format, and stopped a node with exit code 1:

- Eight bytes of ones, as erased flash reads, have a good CRC. The record of searches has just that size from cycle 128 to 16,383. A file of one number could be cut to it.
- The first and the last block were read twice. If only the first read failed, the block seemed whole and undecodable.

A peer cannot bring this about: a checkpoint is parsed only once enough peers agree on its hash, a volume only after its hash is checked, and evidence is stored as it was parsed.
`readings` and the files in `terms` have no checksum, and `timelines` is only for diagnosis, so only the folder's label guards them. A later release must rename them or raise the label.

`TestOnlyDamageToAnIndexAsksForARestart` is stricter than the test of the marking that it replaced, with real merges and five more errors. One expectation was rightly dropped: a malformed volume
with a good hash gives 1, since no restart changes it.
