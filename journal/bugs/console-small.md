# console-small: eight small untruths on the console

Fixed. Found in a browser, in the review of 0856bba.

| what it showed | cause | fix |
| --- | --- | --- |
| After a verdict, nobody's funds were listed as locked. | The council forgets an attempt's legs at the verdict. | The timeline keeps them until that ledger reports the certificate. After a restart the page says that they are not known. |
| "Yet to approve", or "7 of 5", for a motion that had passed. | It stays open until the cut. | It is shown as passed. |
| Cells were cut at 180 px. | The style sheet. | Tables scroll. |
| An old answer under an id that had been edited. | Only a new search cleared it. | Any edit does. |
| "No side has that reference", of one that had. | The search covers one date, one pair of parties, and sides without trade ids. | The answer says just that. |
| Seven authorities cut off, when four were. | The other three were linked with fewer than half. | The one largest side is spared. It cannot be a quorum, so the state is as before. |
| A halt drawn as "net 12 s". | The span runs from the cut to the proposal. | It is called "wait and net". |
| "Obligations settled" counted one cycle. | The label. | It says so. |

Tests: `TestALockIsListedUntilItsLedgerReportsTheVerdict`, `TestJudge`, and `TestEachPanelSaysOnlyWhatItsFiguresMean` in a real browser.
