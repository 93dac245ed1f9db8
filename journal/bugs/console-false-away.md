# console-false-away: the page said that an authority had been away when it had not

Fixed. Found in a browser, in the review of 0856bba.

An authority keeps times and signers for 2,016 cycles. The page took any cycle without them for one that the authority had missed.

It now says that they are not known, and which ones an authority has. The signers that reached one authority first are in no agreed history, so older ones cannot be shown.

`TestEachPanelSaysOnlyWhatItsFiguresMean` opens cycle 5 of 3,000.
