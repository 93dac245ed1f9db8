# ci-fault-before-a-lock: five fault tests failed if their fault fell between a commit and its receipt

## How it showed

CI failed on 3704da1, which had passed it an hour before. `TestCutOffsPassWhileACycleIsLocked` gave up waiting for a cycle to be held up, with cycle 1 applied by all 15 nodes and no lock of cycle 2.
`TestTheConsoleOfARealNetwork` waited for the page to tell of a lock. It said that the next attempt waited for ReserveLedger to answer the last abort or commit.

## Cause

These tests cut a ledger off at any moment, and expect the next lock to go unanswered. Since the fix of [known-1](known-1.md), a cycle's first attempt waits for both receipts of the last commit.
A cut that falls between a commit and its receipt therefore leaves nothing locked. The window lasts a few milliseconds, and two of the tests aim at it, for they cut as soon as a ledger has applied a commit.

The system is right. Nothing is locked in vain, `status` names the ledger, and settlement goes on when the link is mended. Making the attempt on one ledger's receipt would have let the tests pass unchanged.
It was not built, because the council would then wait for the next cycle's terms while the other ledger might still hold its locks, which is how known-1 began.

## Fix

`harness.BeforeALock` makes the state that the tests are about. The ledger's replicas lose the lock of a cycle whose cut-off is still to come, the fault falls once the council has issued that lock, and the losing then ends.

## Tests

`TestCutOffsPassWhileACycleIsLocked`, `TestALedgerIsOutOfReachPastTheDeadline`, `TestTheConsoleOfARealNetwork`, `TestStatusSaysWhatCyclesWaitFor` and `TestEveryAlertIsRaisedByItsFault` use it.
Their assertions, limits and workloads are those of bfd13bc. The status test had been loosened to take either sentence, and again demands the one about the lock.

The window was widened, in a throwaway build whose ledgers held each commit's receipt until just before the next cut-off. There the old forms of the first two failed in all three cases, and the new forms passed.
That build says nothing of the other three, because its cycles were always late, and they wait for `SETTLING`.

## Cost

None to the service.

## The attempt to break it

A second reader traced the five tests by reading, and found a race in the new form of `TestCutOffsPassWhileACycleIsLocked`. It demands that ReserveLedger has the lock. But an instruction is announced once, and a replica that has lost it
must ask for it over the very link that had just been cut. With 500 ms put between the cut and the end of the losing, the test gave up waiting for a cycle to be held up.

`holdLocked` now has the replicas lose their receipts instead, waits until their log has the lock, and only then cuts the link. With 500 ms both before and after the fault, that test and `TestALedgerIsOutOfReachPastTheDeadline` passed.
The other tests need no lock at the ledger that is away.

No test on real processes still aimed at the moment between a commit and its receipt. `TestALedgerIsOutOfReachBetweenACommitAndItsReceipt` now makes that state. It demands that the next cycle locks nothing meanwhile, and that all settles afterwards.
