# replayed-release-ends-later-hold: after a restore, a release that was sent again ended a later hold

Found by the ninth hunt. The trade settled if a cut-off fell before the hold was sent again too.

- **Cause.** The folder took the forgotten reference for a new word.
- **Fix.** Each modification was already named after its instruction. `FindModifications` now finds one by that name, and the gateway asks if a trade has a version that the folder has not tried. A release of what the folder wrongly took for unsent has left no name, so it yields to any such version.
- **Cost.** One read for such changes. The search covers a trade's last 16 versions.
- **Test.** `TestAReplayedReleaseEndsNoLaterHold`, `TestAModificationIsFoundByItsSenderAndReference`.
