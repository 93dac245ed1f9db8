# keygen-race-replaces-key: of two keys that were made at once, one replaced the other

Found by reading 0856bba. Both writers were told that their key was saved.

- **Cause.** The file was looked for, and then renamed into place.
- **Fix.** It is linked into place, which fails if the name is taken.
- **Cost.** Keys cannot be made on a file system with no hard links, such as FAT.
- **Test.** `TestKeysThatAreMadeAtOnceReplaceNone`.
