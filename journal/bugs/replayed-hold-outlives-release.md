# replayed-hold-outlives-release: after a restore, a trade stayed on hold against the firm's last word

Found by the attempt to break [replay-of-what-left-no-trace](replay-of-what-left-no-trace.md)'s fix, which brought it in. A hold and a release by trade id had both come before the side.

- **Cause.** The side outdid the release, and nothing had outdone the hold.
- **Fix.** A release outdoes the earlier holds that were not saved. A side that is not on hold also outdoes a hold that was `noted` for something else.
- **Cost.** One read for a call with holds, which go ahead if that fails.
- **Test.** `TestReplays/AWordSparesWhatFollowedIt`.
