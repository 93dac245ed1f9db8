# take-back-with-malformed-terms: `--take-back` with impossible terms called a paid order ended

Found by the attempt to break [take-back-at-the-wrong-group](take-back-at-the-wrong-group.md)'s fix.

- **Cause.** Both rows were refused for their form, so the id was never looked at.
- **Fix.** The command checks the terms first, and exits with 3.
- **Cost.** A name that the genesis lacks needs the council.
- **Test.** `TestScripts/repeats`.
