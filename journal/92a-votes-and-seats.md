# 92a Forgotten votes, and standing in

Both are about one seat that may have voted at the open height, with no memory of it.

## Forgotten votes

| option | outcome |
| --- | --- |
| Never vote at a height that was open at the start | Reasoned. It is the only one that is safe beside a liar. But an old disk looks like any restart, so no whole group could ever start, and a ledger with one replica down and one rebuilt would stop for good. |
| Leave those heights to the others for as long as a quorum of them says that it votes | Reasoned. A liar that says so and is silent stops the group. |
| The same for a second, and then vote | Built. Alone it does nothing when the node is needed, which is when its vote matters. |
| **That, and ask the peers for the lost votes** | Chosen. With only crashes and lost disks, no vote that a running peer has is contradicted. |

A recalled precommit is a lock, but its block and its prevotes are gone, so CometBFT cannot be given it. The node prevotes for that block whatever the engine asks. Three cases would then stall a bare quorum, all found by reasoning:

- Nobody else has the lock. So it ends once more than *f* have prevoted otherwise, which shows that the block was not decided.
- Nobody has the block. So it also ends after two turns of the group.
- A liar supplies a precommit of a lost history. So one is cast again only if the block is at hand, or more than *f* peers have it. Otherwise the node precommits no block, which is a second vote, but a harmless one.

## Standing in

An earlier note held that a newcomer must not vote at the old holder's heights: the old holder may be alive out of sight, so one liar could then fork a ledger. That is true, and it is just the case of a rebuilt node that is needed.
The fault budget has always counted a newcomer, so that liar is a second fault. Against that, the promise of progress wants three honest replicas in reach to be enough.

So a seat's vote may be signed by any later holder. No header changes: only the sets by which votes are verified take either key. That gives a forger nothing, since retired keys may sign anything, and such a seat never counts as serving.
The newcomer votes only after a round has lasted for 5 s, so an ordinary handover has one voter for the seat, as before. A proposal's last commit is now verified in full, since CometBFT would panic over a signature that only its peers could verify.
Earlier releases refuse such commits, so it is for version 3.
