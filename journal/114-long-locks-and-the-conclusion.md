# 114. Long locks, and the conclusion

## A long lock

### The problem

On 15 hosts, fetching and ordering the lock took 0.2 to 0.3 s ([109](109-where-the-time-goes.md)), while TitleNet's cores were 93% idle. A lock already has only what has changed since the last stage.
But after a rush of 4.5 million rows that is 3.2 MB, and only 512 KB go with the shares. A replica waited for five shares, asked for the manifests, and then asked for the chunks: two round trips, and a sync for each chunk.

### Options

| option | verdict |
| --- | --- |
| Stage the legs at every mend | Not built. Each stage holds the council and the ledger for some hundreds of milliseconds, and the last half second of a rush would still be too long for the shares. |
| Three authorities send each replica the whole, as for short ones | Not built. At 1 Gbit/s, three copies of 4 MB take longer than the round trips. |
| Fetch at the first share | Not built. It hides a round trip only if the authorities finish far apart, and lets one of them choose what a replica downloads. |
| **Each signer sends one fragment of an erasure code, ahead of its share** | Chosen. Any five make the whole, for 1.4 times the bytes. A replica that has the quorum has the fragments, so it needs no timer. |

Receipts go the same way, in three of four. A false fragment costs one decoding, and then the old fetch. We do not look for the liar, so one Byzantine authority among the first five can take the gain away, and no more.
Anything over 10 MB from the council, which in practice is a first stage, is still fetched.

### What it gains

140,000 trades a cycle among 6,000 members and 100,000 securities, with no draft, 30 ms between sites, on 15 processes and four cores. One run each, of three cycles.

| median, ms | fetched | fragments |
| --- | --- | --- |
| from five shares until TitleNet has ordered the lock | 106 | 56 |
| finality | 497 | 432 |

The ledger now also sorts a lock's legs by member on all cores. That was a sixth of a lock of 57 ms in a profile, and its gain was lost in the host's noise. The rest is one map lookup for each changed debit, which already uses all cores.

## The conclusion

### The problem

After a commit the council writes the cycle's outcomes before it takes its next block. That held reservations and mandates for 0.9 to 3.6 s at 30 million.

### Options

| option | verdict |
| --- | --- |
| Take further blocks meanwhile, and conclude when this host is done | No. A checkpoint falls due by the size of the records after each block, and readers compare answers at one count of steps. Both would then depend on the host's speed. |
| The cycle stays certified until five authorities vote that they have its outcomes, or a cut needs them | Not built, and the only one that we found to remove the wait. It needs a snapshot of that state, a job that a restore can stop, and an audit and a recovery in which the ledgers are a cycle ahead of the council. Only cycles with millions of failures would ever run that code. |
| **Leave nothing of the conclusion on one core** | Chosen. |

So **the council's next block still waits for the conclusion**. Numbering what is carried, sorting the failures by security, weighing the knock-ons, counting what is open and booking the legs each ran on one core.

| ms, on four cores, single runs | 0.9 million failures | 1.8 | 2.7 | 3.7 |
| --- | --- | --- | --- | --- |
| before | 554 | 954 | 1,419 | 1,569 |
| after | 300 | 436 | 681 | 1,014 |

Two other runs took 865 and 1,519 ms for the last. The second row has a node's own store of records, and the first a map, which is slower.
