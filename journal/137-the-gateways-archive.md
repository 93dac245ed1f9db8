# 137 The gateway's archive

## The problem

A folder kept every instruction and every line of its log, about 370 bytes for a side. But an old reference must never act twice, and an old instruction can still change: a recovery reopens it, and a cancellation stops it.

## Options

| option | why not |
| --- | --- |
| Delete, and keep a hash of each reference | A repeat could not be given its result, and the order of words on a long-dated trade would be lost |
| A closed file for each day | An instruction that changes would need versions across files |
| Attach a second database to each connection | Every commit would lock it, and a missing one would stop all calls |
| Archive through the journal, at all hosts alike | One host's full or missing archive would stop it from catching up |
| **A second database with the same tables, read when a number is not in the first** | Backups copy one file that keeps growing |

## Decisions

- **The index stays in the folder**, at 35 bytes for a side. A new reference then never needs the archive, which may be slow or away. It is rebuilt from both.
- **A number that is in neither is an error.** The folder counts its moves, and refuses an archive that has fewer.
- **Copy, sync, and then delete what is still the same.** A kill between the two leaves a row in both, and the folder's counts.
- **A change to an archived entry first brings it back,** outside the journal. So hosts that have archived different rows still agree.
- **Only sealed rows move.** Undoing an insertion would otherwise leave its copy behind.
- **Mandates and revocations stay,** since each revocation reads them all. So do tries and refusals, which are looked up by subject for every hold or instruction.
- **Nothing moves while a gateway of 68e3ceba has the folder open.** It would take an archived reference for new.

In `TestAFolderStopsGrowing` the database has as many pages on day 8 as on day 3, within 5%. Moving 200,000 sides with their lines took 20 s on a busy host, of which 8 s were pauses for calls.

There is no retention setting. To delete would need a stub for each entry that keeps its reference and its place among the words on its trade.
