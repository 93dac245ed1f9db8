# refused-payment-paid-on-repeat: a refused transfer was paid when its call was repeated

Found by the seventh hunt. The payee was admitted in between, and the firm had booked it anew.

- **Cause.** A refusal at the door left no record.
- **Fix.** A refusal whose cause can pass is kept with the instruction's bytes. The reference stays free for other contents. So is [that of a sese.023](rejected-sese023-taken-later.md).
- **Cost.** One lookup for each new instruction.
- **Test.** `TestARefusalOutlastsItsCause`.
