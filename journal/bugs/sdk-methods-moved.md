# sdk-methods-moved: three methods moved without an upgrade step

**Found by.** The review of 0856bba.

**How it showed.** A program of 49ec826 that calls `CancellationLimit`, `ChangeTotal` or `SideLimit` on a `Genesis` no longer compiles.

**Cause.** They moved to `Network`, because their answers depend on the protocol version in force.

**Fix.** The changelog has the step. The old methods do not come back: a genesis does not know of a switch, so they would give a wrong limit after one.

**Cost.** None.

**Tests.** None, since no code changed.
