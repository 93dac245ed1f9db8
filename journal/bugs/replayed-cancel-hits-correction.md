# replayed-cancel-hits-correction: after a restore, a cancellation that was sent again hit the corrected trade

Found by the ninth hunt, by sending everything again as the manual says. The request to cancel could not be taken back. A whole trade also went to its cancelled reference.

- **Cause.** The folder did not yet know of the correction, so the cancelled instruction passed for the trade's maker, or the trade for another desk's.
- **Fix.** An instruction with a veto in its name owns no trade. A cancellation or a release by trade id is `OVERTAKEN` if the network shows an earlier instruction as withdrawn or vetoed, and no instruction in the folder has made the trade. The first fix let a second such word through, which the attempt to break it showed.
- **Cost.** One more read to find a saved whole trade that no entry has been confirmed for. If another desk has withdrawn the gateway's side and made the trade itself, it must be named by its side's reference. A whole trade takes a second instruction.
- **Test.** `TestAReplayAfterARestoreDoesNothingNew`.
