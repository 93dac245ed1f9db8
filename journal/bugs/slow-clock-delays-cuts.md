# slow-clock-delays-cuts: with two authorities down, cuts go by the slowest clock of the rest

- **Severity:** delay
- **Who is affected:** Everybody, while two authorities are down and a third has started with a slow clock. The same holds after the council restarts, while each ledger has one replica down and one slow.
- **What happens:** Cycles close late by as much as the clock is slow. No trade is lost.
- **What to do:** Correct the clock, or bring another node back.

## Record

**This bug is open.** It is what [slow-clock-hides-outage](slow-clock-hides-outage.md) left, which the ninth hunt showed on real processes.

**How it shows.** Two authorities are down, and a third has started with a clock 10 s slow. Every cut is 10 s late, until that clock is set right or another authority is back.
A council that restarts also cuts late while each ledger has one replica down and one slow. Both count as an outage, so they cost no trade.

**Cause.** A cut needs five authorities, and each votes by its own clock, or by a witness that is behind it.

**Fix.** One was built, in which a slow clock followed most of every group (95ce3496), and was undone. The slow authority hears just what a right one hears among four fast ones and fast ledgers.
If it follows them, four wrong clocks can cut early, where promise 8 needs five. An early cut cannot be undone, and a late one costs only time.

**Tests.** `TestCutsAreOnTimeThoughTheyNeedASlowClock` is expected to fail. `TestNoClockFollowsFasterOnes` guards the other side.
