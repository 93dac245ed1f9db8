# counterfoil-not-synced: a power cut could lose a saved counterfoil

Found by reading 68e3ceba. strace showed the rename, and no sync of the folder after it.

- **Cause.** `replaceFile` had its own way to replace a file.
- **Fix.** It calls `disk.WriteOutput` and `disk.MkdirAll`.
- **Test.** Those functions' tests, and strace by hand. No test cuts the power under the SDK.
