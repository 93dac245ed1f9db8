# motion-takes-anothers-key: `replace-key` took another member's public.json

Found by following a lead of the seventh hunt. So did the other changes that take a key. The motion would have given that party the account.

- **Cause.** Only the file's key was read.
- **Fix.** The file must name the same party, in the same role.
- **Cost.** None.
- **Test.** `TestScripts/governance`.
