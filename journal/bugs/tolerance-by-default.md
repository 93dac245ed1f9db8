# tolerance-by-default: a sese.023 for 0.99 settled at 2.99

Found by the review of 68e3ceba.

- **Cause.** A buyer's message that named no tolerance got T2S's, which a seller can read in the manual.
- **Fix.** It gets none, unless the firm gives `--iso-tolerance`. A repeat keeps the tolerance of its first message, or it would be refused as other contents after the upgrade.
- **Test.** `TestAMessageIsTakenOnlyOnItsOwnTerms`.
