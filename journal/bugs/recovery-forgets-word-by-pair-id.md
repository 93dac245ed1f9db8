# recovery-forgets-word-by-pair-id: after a recovery, a side was sent again without a hold or a cancellation that named its pair's id

Found by the review of 761de822. The page always names such a trade so.

- **Cause.** The id of a pair does not tell its references.
- **Fix.** In version 3 a pair's status tells each party its own reference. The gateway notes that side before it sends the word.
- **Cost.** A read and a sync for each call with such words.
- **Test.** `TestACancellationByAPairsIDOutlastsARecovery`.
