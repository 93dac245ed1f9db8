# large-tiers-outgrow-hosts: the larger tiers' totals allow books that no host of theirs can hold

- **Severity:** capacity
- **Who is affected:** Operators of networks larger than the default size.
- **What happens:** The totals of the larger sizes allow more open trades than their hosts can hold in memory.
- **What to do:** Size memory by [what the rules allow](../../docs/operators/CAPACITY.md#what-the-rules-allow), or lower the totals.

## Record

**This bug is open.** The review of 0856bba found it in the documents and the journal.

[Packing the book](../93-the-book-in-memory.md) took an obligation from 470 bytes to 180. The next tier's fullest book has 174 million, so it still needs 32 GB, and [the others](../../docs/operators/CAPACITY.md#what-the-rules-allow) far more.
Netting follows chains of positions all over the book, so a book on disk needs another algorithm, and none was tried.

A `book_total` of 13 million takes that tier to 17 GB, and the manual now gives totals with hosts that hold them. No totals fit 30 million a cycle into 16 GB: [the designs that failed](../140-a-fixed-most-for-every-stage.md#memory).

`TestTheNextTiersTotalsFitItsHost` is expected to fail. It checks `council.WorstMemory`, and measures nothing.
