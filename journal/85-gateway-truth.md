# 85 Every answer of the gateway is true

## The problem

The gateway goes by references, and the network by identities and versions. Six files joined the two, each in its own way, and stored results passed for truth.
A review of 0856bba showed 23 bugs on real processes, and the next hunt ten more. [Earlier fixes](bugs/gateway-repeats.md) had each closed one path. The options below were reasoned, and none was timed.

## One identity

| option | verdict |
| --- | --- |
| Store a canonical key with each entry | Rejected. A change can come before its target, and a pair's id exists only after the match. Old folders would need a migration, and an old gateway beside a new one would go on writing entries without it. |
| **Derive topics from each instruction, and resolve when asked** | Chosen. The index of references already follows the table and can be rebuilt, so it chains the entries of each topic too. `look` is the one resolver, and takes two reads for any number of targets. |

The first start rebuilds that index from the whole table. The format stays 1, with three more tables and two more indexes.

## The firm's order

A repeat must not undo another desk's later change, but must go past the folder's own earlier ones. A version number alone cannot tell them apart.

| option | verdict |
| --- | --- |
| Always send the last word | Rejected. A repeated release would end a hold from the command line. |
| A lock or a queue for each trade | Rejected. It holds neither across a kill nor against a row that is already on its way. |
| **Note each row before it is signed** | Chosen. The network acknowledges the row that replaced a version again, and no other. So sending old rows is an exact read of who made each version. It costs a sync. |

A word that was recorded in an outage has no version to go by. Against another desk's, a hold or a revocation then goes ahead and anything else yields, since either mistake can be mended that way round.

## The network decides

The first guess was that only entries from before a restart could be stale. But a retry makes a forgotten instruction anew, so every decline and cancellation asks.
A read is not enough for a transfer, which may be on its way, so the bars of 0579c5ac came back. Its outcome `stopped` did not, since programs know `unknown` and repeat it.
To send every repeat again would have cured recoveries without epochs, but would turn `saved` into `unknown` in each outage.

## The model

`TestAGatewayKeepsToTheFirmsIntent` plays 60 stories through 16 rounds of kills, outages and a restore. With `-gateway-program` set to 0856bba, seed 1 has 21 complaints.
Of the first eleven seeds against the new gateway, two failed in the same way. A mark whose first call was killed yielded to a version that a restore had forgotten long before. A try now notes the last entry at its time,
which proves such a version older. The model allows an open `OVERTAKEN` after a restore, for a word from before it or one whose first call had no answer.
