# Three million legs

A cycle of the Market tier has about three million legs among ten million accounts. Finality may take 10 s, of which netting
needs about half. This entry is about the other half: moving the legs, locking them and applying them.

All figures are single runs on a shared 32-core virtual machine with a load average of 80 to 120, so small differences mean nothing.

## What was wrong

Reading the code showed three hard limits and one lock.

- An instruction's items came as one message, of at most 64 MB, and were stored as one blob, of at most 48 MB. A longer one stalled for ever.
- Each replica asked another authority for the whole of it every 100 ms, and could check nothing until it had it all.
- The sender kept it as one record, which became one volume, with the same limit. Whoever asked for a mere signature made it read that record.
- The ledger had a pointer for each account, and an undo entry for each debit at the lock and for each debit and leg at the commit.

## Pieces

| option | why not |
| --- | --- |
| Raise the limits | There is still one, and a liar can make us hold that much before we can tell. |
| Cut a lock into many steps or instructions | The ledger would need a state of being half told, and every rule about order would have to be proved again. |
| Let each sender offer its own list of piece hashes | A list is only known to be false when the last piece is in, so a liar wastes a whole download. |
| **Hash a long item in pieces, inside the tree** | It changes the protocol, but only for items that no member sees. |

Only the last was built. The leaf of an item over 1 MiB is the hash of its length and of its pieces' hashes. So the *outline* of an
instruction, a few kilobytes, can be checked against five signatures, and then each piece against the outline. A node asks every
sender for two pieces at a time, as fast as it delivers, and writes them straight to disk. The log still orders one entry, once a quorum
has every piece, and the machine still gets whole items, so all-or-nothing needed no new argument. For short items the outline is the items, and nothing changed.
Checkpoints use the same outline and the same download, and hashing uses every core.

One more trap showed on paper. A lock of 20 MB made a checkpoint more than twice due, and that overrode "busy": the council would have
taken a snapshot between sending a lock and hearing its receipts. Records now force one only at 512 MB, and a machine is busy from the eve on.

## The books

| option | why not |
| --- | --- |
| Sorted by asset, as legs are | A member's positions would take 100,000 searches. |
| Sorted by member | A mint inserts into the middle of a dealer's 100,000 accounts, and opening balances are millions of mints. |
| Copy on write, so that reads take no lock | Every cycle touches every member, and would copy all the books twice. |
| **A map without pointers for each member, and locks kept beside it** | |

Again only the last was built. Legs are sorted by member by counting, and members are then seen to on all cores. A lock only reads the
accounts, and an abort does not touch them. The past needs no copies: to undo a commit for one reader is to subtract that member's legs.

`go test ./internal/ledger -run - -bench Ledger`, on four cores. The first row is how long reads wait.

| | 12,000 legs, before | after | 3 million legs, before | after |
| --- | --- | --- | --- | --- |
| lock; commit | 1.1; 1.0 ms | 1.1; 0.5 ms | 1,074; 1,663 ms | 235; 68 ms |
| a read of the version before | 0.16 ms | 0.02 ms | 48 ms | 0.26 ms |
| a receipt that lists every account | 22 ms | 10 ms | 2,749 ms | 1,541 ms |
| snapshot; restore | 13; 16 ms | 5; 6 ms | 2,929; 1,835 ms | 285; 501 ms |
| minting 100,000, or 10 million, accounts | 194 ms | 112 ms | 27 s | 16 s |
| heap, with the benchmark's own | 23 MB | 24 MB | 1,381 MB | 736 MB |

That was before members' statements, whose entries brought the small mint to 250 ms.

We expected minting to gain as much as the rest. It did not: the largest cost is one cache miss in a map for each posting, as postings
come by asset. The generated Market workload has 1.2 million opening balances, which is about two seconds of this.

## On real processes

`go test ./test/faults -run - -bench ManyLegs -benchtime 1x`: fifteen processes with four cores each, 1.5 million obligations
with no bond account in common, and so 3,001,000 legs in a lock of 27 MB. The record passed its check.

| step | ms |
| --- | --- |
| cut, net, encode, and five signatures | 740 |
| pieces fetched, checked and synced at one replica | 105 |
| ordered, and read back | 25 |
| locked | 260 |
| receipts ordered, decided, and the certificate ordered | 30 |
| applied | 130 |
| **finality** | **1,294** |

The slowest read of positions meanwhile took 239 ms. A replica's peak was 644 MB, and an authority's 1,010 MB. The first receipt, of 13.5 MB,
took 170 ms from the ledger's log to the council's. The old code was not run at this size.

## What is left

- Reads wait for the lock and the commit, a quarter of a second, and for 1.5 s if one receipt has to list ten million deposits.
- A machine takes its snapshot in its own goroutine, after the commit. The next block waits for it, though reads do not.
- A node that missed a long entry fetches its pieces one after another.
- An item is whole in memory while it is applied. The only bound on a receipt is that of every account that could exist.
