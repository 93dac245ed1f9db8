# repeat-pays-twice: the same `transfer`, run again after no answer, paid twice

**Found by.** The review of 0856bba.

**How it showed.** Two replicas paused, the command exited with 5, and its repeat was a second payment.

**Cause.** The id that it made up was only printed.

**Fix.** Made-up values are noted on disk before anything is sent, and used again until a final result has been printed. A provisional refusal is no final result. See [the design](../84-members-commands.md). `motion propose` has no such note: its repeat is a second motion, which needs five approvals of its own.

**Cost.** A few syncs for each such command, and a folder that it can write. A payment that is meant to equal an unanswered one needs an `--id` of its own.

**Tests.** `TestScripts/repeats`, and those in cmd/korvane/unanswered_test.go.
