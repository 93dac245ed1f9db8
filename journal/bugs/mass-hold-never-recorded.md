# mass-hold-never-recorded: a call of 10,000 holds held nothing

Found by the review of 0856bba. With a round trip of 50 ms, every try ended with 503.

- **Cause.** Each hold took two round trips before any was recorded.
- **Fix.** All are recorded first, and then read and sent together, as cancellations are. A call of up to 100 holds, cancellations or revocations gets in however much is under way.
- **Cost.** None.
- **Test.** `TestManyHoldsShareOneRead`, `TestAHoldGetsInHoweverMuchIsUnderWay`.
