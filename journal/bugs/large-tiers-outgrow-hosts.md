# large-tiers-outgrow-hosts: the larger tiers' totals allow books that no host of theirs can hold

**This bug is open.** The review of 0856bba found it in the documents and the journal.

[SIZING.md](../../docs/SIZING.md#what-the-rules-allow) gives 50 GB to over 1 TB. A book is netted in memory, which is also the cause of [worst-case-memory](worst-case-memory.md), whose test stands for both. No fix was tried.
