# large-books-net-for-minutes: the largest books take minutes to net

**This bug is open.** The review of 0856bba found it in the documents and the journal.

30 million obligations funded to 90% took 136 s on four busy cores, and with scarce cash a draft had not ended after two minutes ([69](../69-priced-netting.md), [76](../76-drafts.md)).

Netting's budget grows with the book, and nothing ties it to the cycle. No fix was tried, and the figures were not measured again. It has no test of its own, since such a book takes minutes and gigabytes. [dated-pair-delays-finality](dated-pair-delays-finality.md) has the same cause.
