# refused-payment-paid-on-repeat: a refused transfer was paid when its call was repeated

Found by the seventh hunt. The payee was admitted in between, and the firm had booked it anew.

- **Cause.** A refusal at the door left no record.
- **Fix.** A refusal whose cause can pass is kept with the instruction's bytes. The reference stays free for other contents. A sese.023 that cannot be read leaves no such record, so it can be sent again once the directory is mended.
- **Cost.** One lookup for each new instruction.
- **Test.** `TestARefusalOutlastsItsCause`.
