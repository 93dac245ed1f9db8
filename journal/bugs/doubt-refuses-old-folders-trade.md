# doubt-refuses-old-folders-trade: a trade that 0856bba had saved was refused once it was in doubt

Found by the attempt to break [gateway-swallows-resend-after-loss](gateway-swallows-resend-after-loss.md)'s fix. A recovery would have done the same.

- **Cause.** The firm had signed the trade under one reference, and sent it under another. That release notes no claim, so once the second was no longer `saved`, the older came first.
- **Fix.** A saved whole trade with a twin makes its claim when it is put in doubt.
- **Cost.** One lookup for each saved whole trade that is put in doubt, and a claim and a note if it has a twin. It was not timed.
- **Test.** `TestATradeThatIsInDoubtKeepsItsReference`.
