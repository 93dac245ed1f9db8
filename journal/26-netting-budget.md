# A budget for netting, and reads that do not wait for it

## The problem

A review found two members who hold 8 cents and make netting quadratic: 200,035 of their obligations took 406 s. An obligation that is
left out waits at an account that cannot cover it. It needs two accounts at once, and their book credits and drains the two in turn, so
every waiter moved to the other account after every credit. The council netted under its follower's write lock, so for those 406 s no
authority answered a read, or counted the ballot that would have suspended the two.

Figures below are from four cores of a busy Xeon. Times there move by a third or more. Steps and values are exact.

## The budget

We read every loop in the package. Two more could be quadratic, though we have no book that shows it: the auction's search for a debit
that is still kept, and the pass over the whole book with which each round of exchanges begins. Now all loops are counted.

| option | why not, or why |
| --- | --- |
| one counter, and netting stops when it is spent | Whoever comes after the hostile obligations loses everything. Reasoned only. |
| one counter for the cycle, which the first attempt may empty | The second attempt would have no search left for honest members. Reasoned only. |
| a share for each member | One counterparty could spend a dealer's share, and all the dealer's obligations would be exposed. Reasoned only. |
| net each connected group of members by itself | One trade with a dealer connects them. Reasoned only. |
| **a third for each attempt, a share for each stage, and in `putBack` a share for each obligation** | Nobody can spend an obligation's share without trades signed by both of its parties. |

An obligation may wait 16 times. In generated books of up to a million obligations the most was 3 for the usual shapes, and 7 with every
account funded to a tenth of its need. A reserve of 16,384 more waits keeps small books exact. One that gives up gets a last look when the
accounts are at rest. If it fits after all and is still left out, nobody is said to have lacked anything.

Blame cannot be perfect. Suppose that A and B have many obligations between them, and that C's trades with both move their accounts in turn.
That is the same book whether C is the attacker or the victim. We charge the obligation that waits, and name both its parties.

The worst case for one obligation, in steps, where L is the number of bits in the size of the book. This is reasoned, and the tests check the total.

| stage | steps |
| --- | --- |
| sweep, at most 64 passes | 18 |
| auction: 32 while it may change its mind, 16 to narrow, 9 for laps, 52 to finish; twice 85 and 8 more in a book with lanes | 179 |
| putting back, twice | 26 + 8 L |
| rings | 15 |
| exchanges, and undoing the last | 33 |
| ties by age | 39 |
| twins, the exact search, blame | 7 + L/4 |
| **the budget** | **320 + 9 L** |

Opening the book is a counting sort, which is linear and is not charged. A deadline or a halt starts the count of attempts again, and so renews
the budget: an attempt cannot be made in no steps, and members cannot cause either.

Our first version kept the skew heap and gave each of the two rounds of putting back its own 16 waits. The hostile book then took 0.9 to
2.9 s. A binary heap in an array, and one share for both rounds, took that to 0.5 to 0.8 s.

## What honest members lose

With the cap alone, they lost no obligation that fitted, but they did lose value in two ways. These are points of value, for the worst of the eight shapes.

| beside 40,000 honest obligations | cap alone | cure | after |
| --- | --- | --- | --- |
| older hostile obligations use up the steps for exchanges | 0.102 | a pair of members that has wasted an eighth of them gets no more | 0.005 |
| two wash trades inflate the average by which a gain earns steps | 0.125 | the average is the larger of the two parties' own | 0.005 at most |

Five or more members who each stay under a pair's limit can still use up the exchanges. That costs what the first row shows, and no obligation that fits.

The first form of those cures gave the others back what a pair had wasted, and took the buyer's average. Ordinary books then searched for longer, and
fitting took up to 42% more time for 0.007 points. As it is now, timed in turn with the old code in one process, fitting takes 0 to 7% longer, which is 0.2 ms
of 5 for the usual shapes. Over eight seeds, no shape's value moves by more than 0.002 points.

| `BenchmarkHostileBooks`, beside 40,000 honest obligations | 200,035 rows | 2,000,035 rows | steps for each row |
| --- | --- | --- | --- |
| the review's book | 0.6 s, from 406 | 8.8 s | 93 and 139 |
| the worst that search has found | 1.1 s | 10.0 s | 132 and 142 |

A step took 28 to 56 ns over all the patterns and both sizes.

## Searching for expensive books

`hostilebook` describes a book as a few kinds of obligation that repeat, so that it can be made at any size and among any members.
`TestSearchForExpensiveBooks` mutates such patterns and climbs towards more steps. Two runs of 70,000 books each found 146 and 150 steps for an
obligation, against a budget of 464 at that size, and 5 to 20 for ordinary books. Both patterns are kept.

A count of steps proves nothing if a loop escapes it. `TestStepsCountEveryLoop` compiles a copy of the package in which every loop counts its
turns, and climbs towards more turns for each step. In 70,000 books the most was 7.3, and the test allows 16.

One guess was wrong. We thought that an account which had used up its laps would finish in one more. A book of a million obligations with no funds
at all made one go round 251 times, because it could still put back credits and so step over its last debit. Now it cannot, and takes 33.

After the last changes, 40,000 more books in each search found 145 steps and 7.3 turns, and 35,000 runs of `FuzzBudget` found nothing.
An empty loop planted in the auction fails the test of turns.

## Reads and ballots

`Apply` now stops short of netting and leaves a job, which works on a copy of the council's state. The follower runs it with no lock held, and
hands it back before the next block. Working out what a commit would do is a job too, so the council starts no goroutine and waits for nothing.

| for ballots | why not, or why |
| --- | --- |
| let the council take later blocks while it nets | It would need a reserved instruction, and snapshots of a half-made attempt. A slow authority would still stop at the receipts. |
| ask a shard's copy of the charter | The shards may all be in workers. |
| a follower of its own for the charter | That means another folder, more checkpoints, and one more thing to rebuild. |
| **a copy of the charter and the seals, which reads on in the log when asked** | It keeps nothing, and no instruction depends on it. |

The copy also has amendments sealed, since the SDK reads nothing more once it has heard of one that it cannot verify. A verdict that travels with
the next lock is not shown until that lock is netted, for its certificate could not be proved.

## What is left

- Reservations are writes to a ledger's stream, so they do wait for netting. That is what keeps them from overtaking a lock.
- A feed that must index a cycle still leaves the cores to settlement for up to 5 s after a cut-off.
- `korvane check` reads a workload's record, which does not say when the budget bound. It would call such an obligation wrongly left out.
- The time grows with the book. Only the limit on a member's obligations in a cycle, and their carrying, bound that.
