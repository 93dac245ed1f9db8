# prove-out-replaces-key: `prove --out` replaced any file, even a key

Found by following a lead of the seventh hunt. So did `check --summary`. The other outputs were guarded.

- **Cause.** It asked only whether the file was a regular one.
- **Fix.** Each replaces only a file of its own kind, or an empty one.
- **Cost.** None.
- **Test.** `TestScripts/history`.
