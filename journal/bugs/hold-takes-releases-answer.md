# hold-takes-releases-answer: a hold was called saved, because another desk had released the trade under the same reference

Found by the eleventh hunt, with no fault. The trade settled.

- **Cause.** A modification was named after its instruction's reference alone, so the hold was taken for a replay.
- **Fix.** The name also says which mark is set or cleared. The very same instruction under the same reference is still a repeat, at whichever desk, and its advice says if a later change has undone it.
- **Cost.** None.
- **Test.** `TestReplays/TwoDesksMayUseOneReference`.
