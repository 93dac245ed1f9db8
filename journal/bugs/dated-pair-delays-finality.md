# dated-pair-delays-finality: two members can have millions of trades due in one cycle

- **Severity:** delay
- **Who is affected:** All members, if two members have millions of dated trades due at once.
- **What happens:** Each attempt to settle the cycle takes up to 15 s longer. Nothing is lost.
- **What to do:** Operators can suspend the two members.

## Record

**This bug is open. Every member's finality can be late until the two are suspended, and nothing is lost.**

## How it showed

The test of [known-inventory-pair-costs-an-attempt](known-inventory-pair-costs-an-attempt.md) failed under [the new default limits](../68-limits-for-the-real-market.md#what-it-costs).
A pair's book of 8 million once took an attempt 22 s.

`BenchmarkSlowestBooks` now times six hostile patterns at the pair's largest book, of 13.2 million. An attempt took 2 to 14 s of processor time, and a draft up to 20 s. Smaller books are worse, since they are searched:
`absurd-seesaw` took 57 s at 4.2 million, and 74 s at 6.3. Three such attempts stay within five minutes, but with little slack. These were single runs on a busy host.

## Cause

The defaults must hold a member that is a party to half of 11.5 million, and no limit counts by pair. So two members can fill most of `book_total`.

## Fix

After so slow an attempt, the later ones are now [thrifty](../98-bounding-a-cycle.md#time), and take 41 s each. The pair can still delay finality by about 160 s.

Over half of that first attempt goes to one account's weighing of exchanges. Commit fd6abb75 gave every attempt a thrifty one's bound on that. Honest books were netted alike, but the pair's fell only from 2,049 million steps to 1,830.
It was taken back.

A pair's excess could take turns, even in a book that has room. But the market's own largest pair is far over the test's bound, and all its trades must be tried in one cycle. So only weights could tell the two apart before a first try.

Those are version 3's. With version 4's [fixed most for every stage](../140-a-fixed-most-for-every-stage.md), the slowest known pair took 15 s an attempt on a busy host, at 2.1 million, and 8 s at 13.2.

## Tests

`TestTwoMembersCannotHaveMillionsOfObligationsDue` is expected to fail. `TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured` holds the rules to the benchmark's size. Both check arithmetic, and time nothing.
`TestACarriedHostileBookCostsHonestMembersNothing` nets a hostile book that a late cycle has carried on, beside a new market.
