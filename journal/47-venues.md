# 47. Venues and mandates

Two signatures were 22 of the 36 µs that an obligation cost each authority, and 128 of its 245 bytes. Real clearing houses get most trades from exchanges,
already agreed. So a venue may sign many trades at once, for members who have given it a mandate. The price is trust: the venue's key can bind those members.
Most of the design is about bounding that. The figures here are from four cores of a very busy host.

## What the venue signs

| option | verdict |
| --- | --- |
| One hash over the list of trades | No. An authority could not drop a bad trade without breaking the signature, so one unknown ISIN would fail 4,095 neighbours, or be stored. |
| A list of leaves, where a dropped trade keeps its leaf | Built first for the batch format, and replaced. One stored row could drag 4,095 hashes, or 131 KB, and count as a single no-op row. |
| **A Merkle tree, where a dropped subtree keeps its hash** | A stored row needs at most 12 hashes. The same pruning splits a bundle among shards and workers, and lets a client retry a few trades without signing again. |

A signed row cannot be guessed from its leaf, because its signatures are in it. A venue's trade has none, and its terms are easy to guess, so it gets a salt. The
salt is half of its leaf in the bundle, which hashes a secret seed. One hash thus serves both purposes, and the disk holds one seed for each bundle and no salts.
Because the salt simply stands where the signatures stood, acknowledgements and outcome proofs did not change.

A response used to have a path for each row. That is 384 bytes and 13 hashes, so a bundle's answers, which are neighbours, share one path. The SDK then spends
8.4 µs on a trade in all (`BenchmarkAVenuesSDK`), of which hashing is a seventh. The rest is mostly copying rows, protobuf and the collector.

## Where the limits are counted

A member's trades are spread over all the shards, which share nothing.

| option | verdict |
| --- | --- |
| Each shard gets an equal part of each limit | No. With 64 shards, any trade above a 64th of the limit would be refused. Shards also never learn outcomes, so they cannot tell what is open. |
| The council counts at the cut | No. It is a pass over every row between the cut-off and finality. |
| Mandates take effect only at a cut, so a cycle has one set of limits | No. A member's stop button would take up to five minutes. |
| **The tally counts as chunks arrive** | It already takes the rows in order of age, before the cut. |

The first three were only reasoned. The tally is not part of the council's state, and may be made long after the rows were saved. So the council keeps the changes
of mandates since the oldest unsettled cycle opened, and each run of rows says how many mandates the log had taken before it. Shards take turns within a block,
so that number can go down from one run to the next, and each change is kept with the limits before and after it. A shard may be ahead of the council, and its
rows then wait in the tally.

The first plan counted only the carried rows beside a cycle's own. That is wrong while settlement lags: in a halt of ten cycles a thief would have ten full
limits open. Each commit now leaves a *release*, with its height, and a row saved up to that block still counts the obligations that it ended. So a member near its limit
can lose trades in the moment between a cut-off and its commit, and more in an outage. We took that over a limit that does not hold.

`BenchmarkMandates` tallies 10 million rows of 6,000 members in 100,000 securities, twice each.

| rows | before the cut, ns a row | from the cut to the hashed outcomes, without netting, ms |
| --- | --- | --- |
| from no venue | 92, 105 | 23, 28 |
| from four venues, all within their limits | 129, 143 | 21, 23 |
| all over their limits, struck at the cut | 224, 230 | 1,545, 1,554 |
| all over their limits, struck as they come | 222, 225 | 153, 162 |

The third line is from an earlier run, in which the first two took 147 to 172 and 213 to 218 ns. We had guessed that rows over a limit could be struck like
cancellations, after the cut. But a thief can make as many as the venue's limit allows, so the tally now takes them out of its sums as it goes. What is left is 15 ns
each to hash the exceptions. Working out a release takes 4 ms, while the ledgers lock. The counts take 48 bytes for each member and venue.

## What is left of a mandate

The tally lags by up to a chunk of each shard, which at 133 trades a second is half a minute or more, and during a halt it stays in one cycle. An answer from
the last commit would be the same at every authority, and useless. So a read copies the tally's sums, fetches what the shards have saved since, and judges those
rows too. One such outlook serves every caller who waits, and is followed by a pause of four times its length. Honest authorities differ while trades flow, so the SDK
takes the terms from five and the third highest of their figures.

## Smaller choices

- **Only the next number is taken.** If any higher number would do, the thief of a member's key could sign the last one, and no revocation could follow.
- **A member's new key ends its mandates.** Otherwise a thief's mandate would outlive the key.
- **A venue's trades have their own cap.** Had they counted against the members' obligation limit, a venue could keep out the trades that members sign themselves.
- **A venue cannot cancel.** A thief could otherwise undo a whole cycle of real trades.
- **A venue's feed has only its exceptions.** A whole one would add half to every feed's index.

The simulator's model adds up everything that is open afresh for each row, in big integers. It agreed with the council on 300 seeds at the first try, so three
bugs are planted to show that it can disagree.
