# sweep-reopens-what-survived: after a recovery, `ListOpen` had changes that later ones had replaced

Found by the attempt to break [open-list-omits-lost](open-list-omits-lost.md)'s fix, which brought it in.

- **Cause.** It listed each change whose effect the trade did not show.
- **Fix.** It passes over a hold or a mark that the firm has reversed, and a cancellation whose trade id a correction has taken.
- **Cost.** None.
- **Test.** `TestACancellationThatACorrectionFollowedOutlastsARecovery`. None has a hold that was reversed.
