# open-list-omits-lost: after a recovery, `ListOpen` left out what was lost

A lead of the eighth hunt. `Find` called such an instruction unknown, but nothing told the firm to ask. A side or a trade also stayed `cancelled`, though its withdrawal or veto could be lost.

- **Cause.** Results were doubted only one at a time, when asked about, and only those that said `saved`.
- **Fix.** After a recovery the gateway goes through its entries, newest first. It reopens those that the network does not show, and bars again what was cancelled or declined. Its place is in the folder, so it goes on after a kill. `ListOpen` says `incomplete` until it is through.
- **Cost.** One pass over the folder for each recovery, with a read for each payment and two for each thousand trades.
- **Test.** `TestWhatARecoveryHasLostIsListedAndBarredAgain`.
