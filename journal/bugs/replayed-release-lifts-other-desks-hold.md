# replayed-release-lifts-other-desks-hold: after a restore, an old release ended another desk's hold

Found by the attempt to break [replayed-hold-outlives-release](replayed-hold-outlives-release.md)'s fix, which brought it in.

- **Cause.** That fix had a side outdo an earlier release by trade id only if it was on hold itself.
- **Fix.** Every side does again. The holds before that release have their own notes.
- **Cost.** A note for each release by trade id that a side follows. It was not timed.
- **Test.** `TestReplays/AWordSparesWhatFollowedIt`.
