# disk-sound-blocks-dropped: a start discarded the sound blocks behind damage in a file

## How it showed

A second reader of [log-1](log-1.md) flipped a byte in the second block of a file, and started the node with no peer running. The rest of that file was lost:
`block 3 was sound, and now: block lost from this disk`. A file whose first block was damaged was deleted whole, and the last file was written again without what followed the damage.

## Cause

A start read each file only as far as its first damage. Past that point nothing says where a record begins, and a member can put bytes with a good checksum in an entry.

## Fix

A start searches the rest of the file, and keeps each block that a quorum's signatures prove, as if a peer had sent it. Those get files of their own before the damaged file is replaced or removed,
and the backfill closes the gaps. If the damaged file was the last, it is first written again, since [disk-1](disk-1.md) holds for the blocks before the damage too.

The search gives up after 256 false starts, so that a member who fills an entry with them cannot make a start slow. They count only if that member's own block is the damaged one.
A block that retired keys could have forged is not kept on this disk's word alone.

## Tests

In package consensus: `TestDamageFoundAtAStartCostsOnlyTheDamagedBlocks` (with a second start), `TestNothingBehindDamageIsTakenWithoutAQuorumsSignatures` and `TestNoBlockBeforeDamageIsTakenForSynced`.
The first fails with the search switched off, the second with the proof, and the third without the rewriting.

## Cost

A start looks through the empty end of the last file, which is 1 MiB at most. After damage it verifies the blocks that it finds. No format changed.

## The attempt to break it

By reading, a second reader tried a crash between the files of a rescue, damage in a handover's block, and a block that also is in a later file. The damaged file stays until the rescued ones are synced, a period has its own file
before its block is stored, and the search stops at the next file's first height. Nothing was found.
