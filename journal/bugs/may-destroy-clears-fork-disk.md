# may-destroy-clears-fork-disk: `may-destroy` said yes for a disk with another history

## How it showed

The review of 761de822 found it on running nodes. The disk had the only copy of 25 confirmed payments, from a fork.

## Cause

The command asked only whether the other nodes had their own history.

## Fix

It reads the disk's last block, and counts only nodes that have the same. That also keeps a disk which is ahead of peers that have gone back.

## Tests

`TestAPeerKnowsWhetherItHasTheLastBlockOfADisk`.
