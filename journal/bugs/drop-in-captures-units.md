# drop-in-captures-units: the package's drop-in overrode an operator's own units

The review of 68e3ceba found it.

- **Cause.** systemd applies `korvane-.service.d` to every unit with that prefix. An operator's `korvane-gateway.service` ran as the user who owns the nodes' keys.
- **Fix.** Each of the two units holds all its settings, and a test keeps them alike.
- **Tests.** `TestNoDropInReachesAnOperatorsOwnUnits`, `TestAWorkerIsConfinedAndRestartedLikeANode`.
