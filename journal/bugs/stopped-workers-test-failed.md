# stopped-workers-test-failed: a test of stopped workers failed once, and its message was lost

The review of 0856bba listed it. One case of `TestALockIsResolvedThoughTheNextCyclesBatchIsOnStoppedWorkers` failed at b7fde309, on a starved host, and the process then died of [sdk-free-object](sdk-free-object.md).

**The cause was not found.** The unchanged test passed four times of four at b0b28bcd, on 32 cores with a load average of about 100.
