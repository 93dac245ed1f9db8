# settlement-saw-no-abort: test/settlement twice saw no abort on a starved host

The review of 0856bba listed it. The test pauses three authorities until 50 ms after a cut-off, and wants a ledger to refuse the attempt that follows.

**The cause was not shown.** By reading, a council that is already late can check balances after the pause, and so make an attempt that fits. That would be no fault of the system.
The unchanged test passed six times of six at b0b28bcd, on 32 cores with a load average of about 100.
