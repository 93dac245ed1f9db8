# peers-small-blocks: a liar with a member's rows had blocks begun at full speed

## How it showed

[peers-empty-blocks](peers-empty-blocks.md) left members' rows to begin a block at once. Rows whose signer has spent its quota are genuine, have no effect, and can be forwarded for ever.
A reviewer offered five nodes 200 such rows a second in turn, with the liar's allowances already spent, and they took 199. So many blocks outgrow the thin link over which a node is to catch up (promise 17).

## Cause

The allowance for forwarding counts bytes, and each node keeps its own. One short row, sent only to the next proposer, buys a whole block.

## Fix

Each node counts the blocks in which members' rows all had no effect, less those in which one had. While that count is 32 or more, members' rows wait as batches do.
The count stops at 64. It decides only when a block begins, so nodes need not agree on it, and nothing is refused because of it.

A member can still have a block begun for each row within its quota, and each such block lets the liar have one more.

## Tests

`TestRowsWithNoEffectCannotHaveBlocksBegunAtFullSpeed` runs four whole replicas on a fake clock, and printed `128 blocks of rows with no effect took 0s`. It also checks that good rows do not wait, before the attack and soon after it.
The attack was not run against a thin link on real processes.

## Cost

During such an attack, and for up to 33 blocks of good rows after it, a transaction or a request may wait 40 ms longer for its block. No format changed.

## The attempt to break it

By reading, the count only decides whether an entry begins a block at once. The pool's alarm begins one 40 ms after the last at the latest, and instructions, receipts and cuts never wait for it.
An entry with no rows is not admitted, and one whose rows are all old or over their quota counts as having no effect, so neither lowers the count.
In a test that was not kept, four replicas on a fake clock were held at a count of 64, and no good row took more than 40 ms. After three quiet minutes, good rows did not wait at all.
So one party can keep up the stated cost for as long as it attacks, and nothing worse was found.
