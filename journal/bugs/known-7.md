# known-7: the SDK called a mandate refused while it came into force

## How it showed

Two honest authorities that lagged, and one Byzantine one, said `BAD_MANDATE_NUMBER` of a mandate that the log then took.

## Cause

One reason stood for a number that is too low, which is final, and for one that is too high, which may only mean that the authority is behind.

## Fix

A number that is too high gets `FUTURE_MANDATE`, which is no answer. So three refusals include an honest authority whose log has passed the number.

The SDK's other refusals of signed rows were read for the same mistake. A transaction, request or mandate that names an unknown member, security or venue, and a ballot
that is early, can still be taken later. `Result.Provisional` and `RefusedError.Provisional` now say so.

## Tests

`TestAMandateThatIsInForceIsNeverCalledRefused` is the case that first showed it. Before the fix it printed `the SDK said {Answered:true Reason:BAD_MANDATE_NUMBER}` of a mandate in force.
test/hostile now expects the new reason for a mandate with the highest possible number.

## Cost

The protocol has one more reason. `SubmitMandates` with a number that is really too high waits until its context ends, and then says "may be saved", which is true. No signed byte changed.

## The attempt to break it

By reading, a second reader held each refusal of a mandate, a ledger transaction, a request and a ballot against what the state machines record. Each is recorded, is final, or is marked provisional by the SDK. Some commands dropped that mark: see [edge-provisional-unprinted](edge-provisional-unprinted.md).
