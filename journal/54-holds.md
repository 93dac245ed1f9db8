# 54. Holds, releases and urgent marks

## The problem

Once a trade was saved, neither party could keep it back, or say which of its debits should go first. Back offices do both every day.
Three attacks had to fail: an old hold that is replayed, a hold with a version that no release can beat, and a party that holds a countersigned trade until it dies.

## The row

A modification is one more [one-sided row](53-matching.md), so it has admission, batches, proofs and the retry allowance for nothing.

- **Each party has its own versions.** With one version for the trade, a party could keep its counterparty's hold out by changing its own mark without end.
- **The version must be the very next, and has 64 bits.** There is no limit on a trade's versions, since a thief could walk up to any limit and leave the trade held. The limit is on a member's modifications in a cycle.
- **The row has a reference.** The first design had none. Signatures are deterministic and a status may lag, so a second hold could then be the very bytes of the first. It would
  be acknowledged as a retry while the trade stood released. With a new reference it gets `STALE_VERSION`, and the SDK reads again.
- **A jump ahead is refused, but not for good.** Ending it for good would take a record for every refusal.

## The council

A held obligation is struck from the book, as a cancelled one is, and then carried with the failures in order of age. Its status has `HeldBy` in place of a shortfall.

For one that waits for its date, the obvious place for a hold was its lot. But a lot is written anew for each change, and unlike a cancellation a hold can be
repeated in every cycle. One member with a trade on each page could have had all the lots written again every time. So their conditions are in a sorted list beside the lots. This was reasoned, and not built.

A member who had sold on what its seller then held would have been named as a root cause, since the held trade is not in the book. The search for causes now counts held obligations for the party that does not hold them.

## Urgent

The search has marks for "ahead for the buyer" and "ahead for the seller", but only over newer obligations. So the first idea was to move urgent obligations to the front of the book.
We did not build it, for two reasons. A buyer's mark would also make the trade the oldest in the *seller's* account, ahead of other buyers. And a large book is summed and chained in order of age before the cut.

So the exchanges are made on the finished fit, by one piece of code for both sizes of book. One order over all obligations makes them end: by who has marked them, and then by age.

`BenchmarkUrgent` times only this stage, which uses one core. Its books are harsh: every account has 95% of its need, so 43% of 40,000 obligations and 19% of a million are left out.
The host was very busy, and each figure is the mean of two or three runs. In brackets is how many members spent their steps.

| obligations | marked | first version | with a glance at the other account |
| --- | --- | --- | --- |
| 40,000 | 0.1% | 23 ms (0) | 16 ms (0) |
| 40,000 | 1% | 81 ms (1) | 48 ms (0) |
| 40,000 | 10% | 144 ms (8) | 159 ms (0) |
| 1,000,000 | 0.1% | 2.4 s (1) | 0.8 s (0) |
| 1,000,000 | 1% | 4.0 s (10) | 3.4 s (0) |
| 1,000,000 | 10% | 5.0 s (62) | 7.9 s (8) |

We first blamed the putting back after each exchange, and making that cheaper gained nothing. A profile showed that most claims are hopeless, because the *counterparty* is short, and that each looked up levels for every debit of the account.
Such a claim now passes over all debits but those with the same counterparty. The last row got slower, since fewer members now run out of steps.
That is still slow for a very large book that is very short and has many marks. Looking for places on all cores, as the exchanges by age do, is the next thing to try. We did not time finality with marks on a cluster.

## What the tests found

- `TestHopelessMarksSpendOnlyTheirOwnersShare` showed that a buyer's hopeless marks spent the *seller's* steps, because each also tried its rights of age in the seller's account. Only an obligation that has lost a place now does that, and only in that account.
- The simulator showed that no modification of a venue's trade was ever answered. A batch was held to be malformed if a signed row named a venue and was no cancellation.
- One seed failed in the simulator's model, and not in the system. The model took a mandate with a tampered, impossible limit for a harmless replay, where the council rightly takes it for a forgery.
