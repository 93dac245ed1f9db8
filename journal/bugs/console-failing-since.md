# console-failing-since: "failing since" named a later cycle than the first failure

Fixed. Found in a browser, in the review of 0856bba.

A dated trade's status names the last cycle that changed why it fails. The console and `korvane obligation` both called that the start of its failing.

Both now say "failing, for the same reason since cycle N". The first failure is in the member's outcomes.

`TestTheConsoleSaysWhatItDoesNotKnow` and `TestScripts/holds` have the words.
