# replay-of-what-left-no-trace: a restored gateway takes some old instructions for new ones

Found by the attempt to break [replayed-cancel-hits-correction](replayed-cancel-hits-correction.md)'s fix. It is open.

- **How it shows.** The firm sends its day again after a restore. A cancellation or a release by trade id, which had found nothing, now acts on the trade that followed it. So does a second one for a whole trade, or a change from over 16 versions ago. A sese.023 that was rejected is taken, if the directory has been mended. A trade that was signed under one reference, and saved under another, goes to the first. A whole trade that was refused at the door, for an unknown name or as a duplicate, is sent, and can lift a veto.
- **Cause.** The first try left nothing outside the folder. The restored folder and the network are then just as if the instruction were new, and meant for another desk's trade.
- **What was tried.** All that leaves a trace is now recognised: see [the design](../95-marks-that-outlast.md). A mark on a ledger for every other instruction would use up the firm's quota of transfers, and have a hold wait for a ledger.
- **Test.** `TestACancellationThatFoundNothingSparesTheLaterTradeInAReplay`, expected to fail.

This file also covers the ninth hunt's replayed-word-hits-correction, replay-refuses-saved-trade and replayed-duplicate-lifts-veto.
