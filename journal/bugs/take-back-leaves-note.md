# take-back-leaves-note: after `--take-back` on another computer, the next equal payment was taken for the old one

Found by the attempt to break the fixes to 761de822. It is [old-note-swallows-payment](old-note-swallows-payment.md) by a new flag.

- **Cause.** That printed the result without using up `ID-told`.
- **Fix.** It does so first.
- **Cost.** None.
- **Test.** `TestScripts/repeats`.
