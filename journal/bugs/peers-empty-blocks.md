# peers-empty-blocks: one node's votes made the log grow faster than a thin link

## How it showed

The limit on waste (sync-1) counts only entries. One prevote at each height had the honest nodes decide over 200 empty blocks a second, of about 1 KB each. That is more than the 1.5 Mbit/s over which a node is to be rebuilt.

## Cause

A peer's vote began a block at once. So did each ballot, mandate or clock reading that a peer forwarded, and one node can forward some 70 of those a second to no effect.

## Fix

They all wait as batches do. Once 32 blocks have begun in quick succession, they begin only one in each 40 ms. A proposal is still taken at once, and so is whatever a cycle waits for.

A Byzantine node can thus still cause about 35 blocks a second, its own turns included, which is little more than honest batches cause under load. With a member's help it can cause more, since transactions and requests begin a block at once.

## Tests

`TestOneNodeCannotHaveEmptyBlocksDecidedAtFullSpeed` printed `128 empty blocks took 567ms`. `TestNoEntryThatOneNodeCanMakeBeginsBlocksAtFullSpeed` lists the kinds of entry.
The attack was not run against a thin link on real processes.

## Cost

While blocks follow each other closely, a ballot, a mandate or a clock reading may wait 40 ms longer, and so may a node that has only a peer's vote to go by. No format changed.
