# sync-2: a checkpoint that was slow to download never arrived

## How it showed

A checkpoint took 40 s on the link, and a new one fell due every 10 s. Each try failed part of the way through.

## Cause

Holders deleted a checkpoint once they had three newer ones, whoever was reading it.

## Fix

A holder keeps the file open for the peer that reads it, until 10 minutes after its last read. Each peer has two such loans for each state machine,
because a shard's holder and its successor call under one name. A third ends the one that was least recently read.

## Tests

`TestACheckpointArrivesThoughNewOnesKeepFallingDue` is the first case. It printed `no checkpoint has arrived after 4m0s and 6 tries`, and now passes.
`TestAPeerKeepsOnlySoManyCheckpointsAndOnlyWhileItReads` guards the bound.

## Cost

Each peer can keep the disk space of two old checkpoints of each state machine in use, and two open files.

## The attempt to break it

By reading only. A second reader tried a loan that expires or is replaced in the middle of a read (that call fails, and is made again), a caller from another group, a part beyond the end,
and a peer that asks for every checkpoint in turn (it still holds two). Nothing was found.
