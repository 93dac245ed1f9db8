# disks-fill-for-good: some records never leave the data folder

**This bug is open.** The review of 0856bba found it in the documents and the journal.

The records of trades with distant last days are never archived (intake/lasting.go). A Byzantine authority can also add 20 replayed rows a second to history. A node that cannot write stops.

No fix was tried. `TestAForgottenTradeCanLeaveTheDataFolder` is expected to fail. The replayed rows have no such test.
