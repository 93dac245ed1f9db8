# slow-clock-hides-outage: with two authorities down and one slow clock, an outage got no five votes

The eighth hunt left it as a lead, and a test of the votes showed it.

- **How it showed.** Four authorities put an outage in cycle 3. The fifth, whose clock was 30 s slow, put it in cycle 2, which was still open. The log heard of neither.
- **Cause.** Each named only the cycles that its own clock gave.
- **Fix.** An authority also names every earlier cycle that is not cut. Its claim covered those already, so nothing new is called an outage.
- **Test.** `TestASlowClockAndTheRightOnesNameOneCycleOfAnOutage`.
