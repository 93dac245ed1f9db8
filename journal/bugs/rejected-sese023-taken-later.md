# rejected-sese023-taken-later: a rejected sese.023 was taken when it was delivered again

Found by the review of 761de822. The bond had been listed in between, and the firm had booked it anew.

- **Cause.** The reader's refusals left no record.
- **Fix.** They are kept under a hash of the Document, before the answer goes out. The TxId stays free for a corrected message.
- **Cost.** A sync for each such refusal, and a lookup for each message. After the directory is mended, the same message needs a new TxId.
- **Test.** `TestGateways/MessagesTellThePresent`.
