# old-note-swallows-payment: after a repeat on another computer, the next equal payment is taken for the old one

**Found by.** The attempt to break the members' fixes.

**How it showed.** It exits with 0, and nothing more is paid. The fix of [repeat-pays-twice](repeat-pays-twice.md) brought this in.

**Cause.** The first computer could not know that the result was printed elsewhere, and guessed.

**Fix.** A made-up id now has a prefix. A command that is given one, and has no note of it, first uses up the id `ID-told` on the ledger with a void transaction. The first computer reads that id before a repeat.
If it is used, the line may mean either order, so the command sends nothing, keeps its note, and exits with 8. So it does if the network has had the order and nobody has tried it for 15 minutes, since a statement or the SDK may have told the result.
An old note gives no other trade date unasked either. See [the design](../89-vetoes-and-repeats.md).

**Cost.** A read before each repeat, and a refused transaction for one on another computer. A late repeat needs the `--id` that the command names.
Within the 15 minutes the same line is still a repeat for a user who has learnt the result without this release's command, as the guide says. That is no bug: a statement or a read leaves no trace, so the case is just like a retry after no answer, which must not pay twice. The result says that it is the earlier order's.

**Tests.** `TestScripts/repeats` and `TestAnOldNoteGivesNoOtherTradeDateUnasked`.
