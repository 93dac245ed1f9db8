# peers-empty-blocks: one node's votes made the log grow faster than a thin link

## How it showed

The limit on waste (sync-1) counts only entries. One prevote at each height had the honest nodes decide over 200 empty blocks a second, of about 1 KB each. That is more than the 1.5 Mbit/s over which a node is to be rebuilt.

## Cause

A peer's vote began a block at once. So did each ballot, mandate or clock reading that a peer forwarded, and one node can forward some 70 of those a second to no effect.

## Fix

They all wait as batches do. Once 32 blocks have begun in quick succession, they begin only one in each 40 ms. A proposal is still taken at once, and so is whatever a cycle waits for.

A Byzantine node can thus still cause about 35 blocks a second, its own turns included, which is little more than honest batches cause under load. With a member's help it could cause more, which is [peers-small-blocks](peers-small-blocks.md).

## Tests

`TestOneNodeCannotHaveEmptyBlocksDecidedAtFullSpeed` printed `128 empty blocks took 567ms`. `TestNoEntryThatOneNodeCanMakeBeginsBlocksAtFullSpeed` lists the kinds of entry.
The attack was not run against a thin link on real processes.

## Cost

While blocks follow each other closely, a ballot, a mandate or a clock reading may wait 40 ms longer, and so may a node that has only a peer's vote to go by. No format changed.

## The attempt to break it

A second reader looked for a lost wake-up. By reading, the time of the next block never moves back, the alarm looks again when it goes off, and a peer's vote counts even while the pool is held.
A trial, which was not kept, ordered 150 entries that can wait one after another, each submitted once, with one of four nodes down and another held for the second half. It was run with and without
stray votes from the absent node, and no entry took over 0.37 s. Nothing was found.
