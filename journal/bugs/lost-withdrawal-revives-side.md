# lost-withdrawal-revives-side: after a recovery, a withdrawn side stands beside its correction

The review of 68e3ceba found it. It is beyond the fault budget.

## Cause

A recovery's gap could lose a withdrawal or a request to cancel. The gateway's sweep only listed that as `unknown`, and new sides did not wait for it.

## Fix

A first pass sends every withdrawal, veto and cancellation that the network lacks, and no side is signed until it has ended ([103a](../103a-what-a-gateway-sends-by-itself.md)). The test is `TestALostWithdrawalIsSentAgainBeforeAnySide`.
