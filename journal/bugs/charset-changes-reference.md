# charset-changes-reference: a repeated sese.023 became a second side

Found by the review of 0856bba. `MÜ-1` was repeated as UTF-8 under a declaration of Latin-1.

- **Cause.** The declaration won over `Content-Type` and over a byte order mark.
- **Fix.** The order is that of RFC 7303.
- **Cost.** None.
- **Test.** `TestAReferenceReadsAlikeInEveryEncoding`.
