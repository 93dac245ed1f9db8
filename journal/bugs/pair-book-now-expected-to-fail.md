# pair-book-now-expected-to-fail: the test of two members' largest book was cut down

**Part of this bug is open,** as [dated-pair-delays-finality](dated-pair-delays-finality.md). The review of 0856bba found it.

`TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured` held a pair's book to 200,000. The new limits allowed 13.2 million, and the test was cut to undated obligations.

It counts dated ones again, and passes, because `BenchmarkSlowestBooks` now measures hostile books of that size. But those delay finality by minutes, where the old ones took seconds.
So the old bound remains as `TestTwoMembersCannotHaveMillionsOfObligationsDue`, which is expected to fail.
