# known-8: any panic in netting's search stopped all seven authorities for good

## How it showed

With a planted panic, one short book crashed every authority, and again at each restart. A real one had once been found in the search.

## Cause

Members choose the book, every authority nets the same one, and nothing fell back. The job runs again before any later block, so no motion could help.

## Fix

The search works on a copy, and a panic on any of its goroutines comes back to its caller. It is then run again on one goroutine. Only if that panics too is the book netted without the search,
by the stages that a very large book takes (peel, put back, exchange, blame). The checks that no account is short and that each asset sums to zero lie outside, where nothing recovers.
The cycle says `fell_back`, the log has the panic's message, and the audit takes the same path and lists the cycle. The log has no stack, since state machines may not ask the runtime for one; a debugger on the audit of an export finds it.

A faulty host might panic in one life and not in the next. So before it signs an attempt that needed the search, an authority syncs to the file `searches` the latest such attempt, and those that did without the search.
After a restart it skips the search for just those. If the search panics twice at any other attempt that it may have signed, the node stops and says why.

A panic in those other stages, or in the exchanges of urgent obligations, still stops the authorities. An audit of such a history needs the program that had the bug.

## Tests

- test/netting: `TestAPanicInTheSearchDoesNotStopTheNetwork` is the first case, which printed `cycle 1 does not settle, and the authorities have crashed so many times`. It now passes, and also checks the cycle's figures and the audit.
- netting: `TestAFitWithoutTheSearchKeepsEveryPromise`. search: `TestAPanicOnAnyGoroutineOfTheSearchComesToItsCaller`. authority: `TestAnAttemptIsNettedAfterARestartAsItWasBefore`.
- The tests of netting and the simulator fail on a panic that was recovered, so the fallback hides no bug from them.
- `TestChoicesArePinned` hashed a fit with all its fields, and a fit has three more. It now hashes the fields that it had, and wants the same hash as before.

## Cost

An attempt that leaves something out writes and syncs one small file before its lock. The search copies its balances once. A cycle's record has one more byte, and the API one more field.

## Cures that failed

Falling back to the rule for whole members was not built. It leaves out obligations that fit, and tells their parties of a shortfall that is not theirs.

## The attempt to break it

A second reader planted panics at many points of the search's first run alone, and the choices still had their pinned hash, so a host that has to try again does not diverge. With both runs panicking in every book, the audit's tests passed,
and netting's and the council's failed only where they ask for the value that the search wins. By reading, no check of safety lies inside what is recovered, and the file `searches` is synced before the signature and at each start. Nothing was found.

A second reader ran the first case again, and read the fallback for a check of safety inside the recovery, a draft that a failed search leaves changed, and a restart that could sign two proposals. There was none.
The tests found two faults in the fix: it asked the runtime for a stack, which no state machine may do, and it changed the hash in `TestChoicesArePinned`. Both were mended.
