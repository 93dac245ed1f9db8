# 36. Tally and peel

Netting began at the cut-off, and took 3.5 s of the Market tier's 4.5 s. Most of that went on indexing obligations that nobody contested. Each shard also kept
three cycles' terms in memory, and the council process gathered two. And the book listed shard 0's obligations first, so a member could make a trade look old
by choosing an id that landed there.

[PERFORMANCE.md](runs/performance-of-version-1.md#from-the-cut-to-the-signed-lock) has the final figures. Those below are single runs on four cores of a very busy host.

## What was built

**The tally.** An obligation takes 24 bytes: its parties, its amounts, and a link to the previous debit of each of its two paying accounts. One with a quantity of
2^27 or more, or cash of 2^36 or more, takes 16 more. Each security has its own small hash table of accounts, so 64 lanes of securities can be posted side by side.
Sums have 128 bits. A fit changes only its own copy of the levels, so a later attempt needs no undoing. Cancelled and barred obligations are taken out of the sums
when the book is opened, and stay in their chains. Obligations that are held, or over a venue's limit, can be struck in the same way.

**Order.** The tally takes obligations only in order of age. A chunk says which block saved each, and the merge waits until every shard has shown what comes next.
So nothing after the merge can depend on how the chunks came. The price is that the tally lags by up to one chunk of the slowest shard. If one shard saves
almost nothing while another saves millions, those are tallied after the cut.

A shard's audit log records the block of each entry, and not its place among other shards' entries. So within one block the shards take turns to go first, by the
block's height. The true place would have needed a new format for the audit log, and a block's proposer chooses it anyway.

**One tally at a time.** The next cycle's tally begins at the commit of the last, when its carried obligations are known. They then simply come first. A restart,
a halt and an outage all use the same path: chunks are read from the shards' records, at about 0.1 to 0.2 µs an obligation for the tally itself.

**The finish.** The search sees only what was opened, so it cannot know that a closed obligation is newer than one that it has excluded. A last stage therefore
puts back and exchanges over the whole book. It does not rely on the search, so it also serves a book that is too contested to search.

## What we tried

| question | tried | result | kept |
| --- | --- | --- | --- |
| Where to look for an exchange | In the seller's securities account, for every excluded obligation | 10.6 s at 30 million, since a buyer with no cash made us walk every dealer's chain | no |
| | Only in the account that cannot cover the obligation, which the newer one must also debit | 0.1 s | yes |
| How much to search | All that is opened, up to 33 million | 184 s for 28 million obligations and no funds at all | no |
| | Up to 6.3 million, and otherwise put back oldest first | 16 s for the same book. With everybody at 90%, 85.3% of value for 92.1%. With cash at 10%, 89.2% for 93.8%. | yes |
| Hostile books | Sixteen waits for each obligation, as in the search | Not finished after 100 s at 300 million | no |
| | Also a share of waits for each member, and weeding whole heaps | 49 to 54 s at 300 million, on 8 quiet cores | yes |
| Cache misses in the peel | One chain at a time | 0.41 s at 30 million with 3% short, and 7.9 s with no funds | no |
| | Sorted accounts, and 64 chains in step | 0.21 s, and 5.6 s | yes |

The losers were first drafts, and were not committed. The margin that a short account opens, half its lack and 16 more debits, was not tuned.

We guessed wrongly that "3% short" is one kind of book. In the generator's kind, most failing sales come from empty accounts, and the search gets 1% of the book.
If the failures are spread over busy accounts that have no slack, the peel opens 11%, and the search and the exchanges take nearly all the time. Peeling then gains
little. That book also settles 0.2 points less than under the earlier netting. We did not separate what the peel costs there from what the exchanges cost.

## The budget

A large book's budget is twice that of a search of all of it. One half is for the search. By reasoning, the other stages take at most these steps for each
obligation, against the 320 and 9 for each level of a heap that the other half allows:

| stage | steps |
| --- | --- |
| the peel: two chains, an undone payment, and turns | 8 |
| four sweeps, filling the waiting room, gathering and blame | 12 |
| 17 tries, each with a quarter of a step for each level of a heap | 19, and 4.25 a level |
| weeding | 64 |
| exchanges, until they start no further round | 32, and one round more: about 30, 1.5 a level, and the tries of what it displaces |

## Not done

- The targets of 0.7 s and 5 s are missed by a quarter and a third. The search, filling the waiting room, and encoding and hashing the legs each run mostly on one core.
- The work while the ledgers lock, which decides each excluded obligation's outcome, is as it was: on one core, with over 100 bytes for each. It was not measured at
  300 million. If most of such a cycle is excluded, it would need more memory than netting does.
- Later rounds of exchanges look again at every account that still has a newer debit kept. Looking only where a level has risen would save most of that.
- A book that is too contested could still have its most valuable part searched.
- The audit hands the council each shard's contribution in one chunk, and keeps its own books of a whole cycle, so its memory has not fallen.
