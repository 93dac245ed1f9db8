# console-wrong-cycle: the page kept showing a cycle after its address had changed

Fixed. Found in a browser, in the review of 0856bba.

The page read `#cycle=N` only as it loaded. It now follows `hashchange`.

`TestEachPanelSaysOnlyWhatItsFiguresMean` changes the address in a real browser.
