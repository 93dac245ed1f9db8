# large-tiers-outgrow-hosts: the larger tiers' totals allow books that no host of theirs can hold

**This bug is open.** The review of 0856bba found it in the documents and the journal.

[Packing the book](../93-the-book-in-memory.md) took an obligation from 470 bytes to 180. The next tier's fullest book has 174 million, so it still needs 32 GB, and [the others](../../docs/SIZING.md#what-the-rules-allow) far more.
Netting follows chains of positions all over the book, so a book on disk needs another algorithm, and none was tried.

`TestTheNextTiersTotalsFitItsHost` is expected to fail. It checks `council.WorstMemory`, and measures nothing.
