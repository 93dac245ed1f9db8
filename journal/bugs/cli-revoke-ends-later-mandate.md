# cli-revoke-ends-later-mandate: a repeated revocation ended a mandate that was given meanwhile

**Found by.** The review of 0856bba, by reading.

**How it showed.** `mandate --revoke` took the next number each time. So did the SDK's `RevokeMandate` and `SetMandate`, and `Modify` took the next version.

**Cause.** Nothing remembered the first try.

**Fix.** The command notes its number, as in [repeat-pays-twice](repeat-pays-twice.md). A handle remembers the number or the version of an unanswered call. `NextRevocation` and `GiveRevocation` are for a program that must outlive its handle.

**Cost.** Without `--number`, a mandate that was overtaken now exits with 3, since the same line is then a new order.

**Tests.** `TestScripts/repeats`, `TestAMandateThatIsRepeatedAfterNoAnswerKeepsItsNumber` and `TestAReleaseThatIsRepeatedAfterNoAnswerLeavesALaterHold`.
