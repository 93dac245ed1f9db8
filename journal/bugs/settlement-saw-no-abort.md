# settlement-saw-no-abort: test/settlement twice saw no abort on a starved host

The review of 0856bba listed it. The test pauses three authorities from 3,100 ms until 50 ms after the cut-off at 6,000, and wants a ledger to refuse the attempt that follows.

**The failure can be provoked, though the two records are gone.** Faults have fixed times, so a driver that the host holds up pauses late and still resumes on time. The council has then checked balances, and its first attempt fits.
With the pause moved to 6,000 ms the test failed with the same message, and the record kept every promise. That is no fault of the system.

An earlier guess was that a late council checks balances after the pause. With the pause at 2,900 ms, which makes cycle 1 late, the test passed. Each was run once, and the test is unchanged.
