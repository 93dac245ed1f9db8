# gateway-swallows-resend-after-loss: after LOST_HISTORY, a gateway called a lost payment saved, and sent nothing

Found by the tenth hunt, by following the guide: move the counterfoils aside, and send the recent writes again.

- **Cause.** Only a recovery put the folder's results in doubt, and a history that is given up has none.
- **Fix.** The gateway keeps a file among its counterfoils. A start that finds it missing counts as a recovery of every group: repeats are sent again, and the sweep lists what the network lacks.
- **Cost.** A folder that is restored without its counterfoils is swept too.
- **Test.** `TestWhatWasSavedIsInDoubtOnceTheCounterfoilsAreMovedAside`.
