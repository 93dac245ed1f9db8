# barred-side-blocks-its-correction: a refused side's reference could not be used for its correction

A lead of the ninth hunt, in [restored-gateway-sends-refused-side](restored-gateway-sends-refused-side.md)'s fix.

- **How it showed.** A side was refused for an unknown name. After the amendment, other terms under that reference were refused as `SIDE_WITHDRAWN`.
- **Cause.** The gateway withdrew the refused side by its name, which has no terms.
- **Fix.** It withdraws nothing, and [leaves a note](replay-of-what-left-no-trace.md) of the whole instruction.
- **Cost.** A note in place of each such withdrawal. It was not timed.
- **Test.** `TestReplays/ARefusalStands`.
