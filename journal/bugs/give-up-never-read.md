# give-up-never-read: a gateway never asks what became of a request to give up a close

Found by [the fourteenth hunt](../runs/fourteenth-hunt.md). One cause had three effects:

1. After any recovery of the council, a gateway with such a request in its folder crashed in its sweep, and again at each start.
2. A request that was kept said `CANCELLATION_REQUESTED` for good, though the close had been given up or had settled. A repeat sent nothing, so it did not renew a request that a new key had ended.
3. To decline one said `declined` without asking the network, even if another desk had already given the close up.

- **Cause.** `giveUpClose` was the only kind with `send` and no `read`, and its `bar` read nothing.
- **Fix.** Both read the close's status, and a repeat sends a kept request again, as for a request to cancel.
- **What is left.** No status shows a first request. So a decline cannot see one from another desk, and its advice says so.
- **Test.** Those in gateway/giveup_test.go, and `TestACloseIsGivenUpThroughAGatewayAndACommand`.
