# console-unknown-as-never: what the console did not know was stated as fact

Fixed. Found in a browser, in the review of 0856bba.

With no timelines at hand, the page said "No cycle has had an obligation yet", and "Not known until cycle 5 is committed" of a cycle that was.

It now calls a cycle uncommitted only on the word of a council with its quorum, names the cycles in which nothing was tried, and otherwise says "Not known".

`TestWhatNoAuthorityHasToldIsNotShownAsFact` shows it in a real browser.
