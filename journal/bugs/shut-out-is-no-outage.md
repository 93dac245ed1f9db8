# shut-out-is-no-outage: the time for which a ledger was shut out counted as time to fund

The tenth hunt left it as a lead. A test of an authority's measure confirms it. It was not run on real processes.

**How it showed.** A ledger is thought lost and shut out, and its replicas come back. They take no deposit, but the authorities counted that time as service.
Late cycles spared the trades without dates. One whose last day ended meanwhile could be rejected as soon as the ledger was let in, with no wait for funding (D2).

**Cause.** A pulse says that a replica's log works, and that was true.

**Fix.** To an authority the service is away while the council takes no receipt from a ledger, as it is in a halt. That also covers a recovery from its fifth approval to its handover.

**Cost.** After a `let-in`, a cycle can wait for funding as after any outage. Each block has one more look at the open motions, which was not timed. No rule of the log changed.

**Test.** `TestTheTimeForWhichALedgerIsShutOutIsAnOutage`.
