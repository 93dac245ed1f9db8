# edge-14: `Hold` said that nothing was saved when a hold was

## How it showed

The first round of `Modify` saved one hold. The reads of the second round got no answer, and the error had `MaybeSaved` false.

## Cause

The read's error was returned as it was.

## Fix

From the second round on, every error goes through `AfterSending`.

## Tests

`TestAHoldThatIsPartlySavedIsNotReportedAsChangingNothing` is the case that first showed it. Before the fix it printed `a hold is saved, and the error says that the call changed nothing`.

## Cost

None.

## The attempt to break it

A second reader read every SDK call that writes in several rounds or parts. `Modify`, `Cancel`, `SubmitMandates`, `Reserve` and `SubmitTransactions` hold. `RevokeMandate` had the same mistake, which a test showed: see [known-4](known-4.md).
