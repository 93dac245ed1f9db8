# log-signer-forgets-unknown-slot: the signer took a slot that it could not read for an empty one

**Fixed. It was found by reading, and could have had a node vote twice after a downgrade.**

A slot with a good checksum that does not decode now stops the start, and the file is kept. One slot with a bad checksum may be a torn write, whose vote was never sent, and is still passed over.
Two cannot be, so that node counts as [empty](../61-founding.md). The tests are in `signer_test.go`.
