# peers-2: a message of 3 MB took 743 MB to decode

## How it showed

A node of the same group sent a commit of 1.5 million empty signatures, on all its links at once. A replica grew by 1,612 MB, and an authority by 2,054 MB.

## Cause

Blocks and commits were decoded before anything in them was counted. An empty item of a list takes two bytes to send.

## Fix

The encoding is walked first. A block may have 2,048 entries and 4 KiB of all else, summed over fields that come twice, and a commit may have 4 KiB.
Votes and a proposal's header have no lists.

## Tests

`TestNoMessageSwellsWhenItIsDecoded` printed 743 MB for a period's commit, 623 for a proposal's last commit, 191 for its entries and 131 for its evidence.
The first case, `TestACommitOfEmptySignaturesTakesNoNodePastItsMemory`, now passes on real processes.

## Cost

One pass over the lengths in each block. No format changed.

## The attempt to break it

By reading only. A second reader looked for bytes that the walk and the decoder read differently: field numbers beyond 32 bits, groups, long forms of a length, and fields that come twice. The walk refuses or counts each.
A reply of many blocks ends at the first bad one, and an honest block of seven signers has room to spare in 4 KiB. Nothing was found.
