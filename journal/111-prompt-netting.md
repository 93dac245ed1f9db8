# 111. Prompt netting

## The problem

On [15 hosts](109-where-the-time-goes.md), a cut waited 27 s for a first draft that had begun 11 s before the cut-off. In a rush, the last draft began 4 to 5 s before it,
because each waited for five reports, a stage and a balance check. So the cut was left with millions of rows, at 0.41 µs each. Nothing tied the work after the cut to a time.

## The design

**A cut waits for at most one repair, and never for a whole draft.** All of it is in version 4.

| question | options | chosen, and why |
| --- | --- | --- |
| Where do mends fall? | at every 250,000 rows, with no vote; by a vote of five | A vote, which each authority gives once it has fitted every mark. Marks by rows have no brake: on a slow host or a contested book they pile up, and the cut waits for them all. |
| When is one called for? | all the time; ever closer together | When a third of the time since the last mark has gone, 8,192 rows have come, and it should end before the cut-off. A steady market pays for about a dozen. |
| What are its funds? | a balance check each; the last mark's | The council's own figures, compared again only if a receipt has come. A mend sends no instruction, so it may follow the balance check. |
| What becomes of a running draft? | wait; keep a second copy of the draft; stop only whole drafts | The last. A copy is about a gigabyte at 30 million. A whole draft builds new state beside the old, so taking it back costs nothing. A repair works in place, and the cut would have had to do its work anyway. |
| Which draft counts? | the last that a host has; the last that five have confirmed | The log decides. An authority that has finished an unconfirmed draft takes it back too. The report confirms a draft, and after the balance check a mend's vote does. |
| What if a repair finds too much changed? | fit afresh at once; drop the draft | A mend drops it. A draft goes on to a whole one, which can be abandoned. |
| When is the first draft? | by earlier cycles alone; by size too | Also 2.5 s ahead for each million rows, which is twice what the slowest draft on 15 hosts needed. Earlier than that, more accounts only seem short. |

The options that lost were reasoned about, and not built. **The tally still stands still during a mend,** though the collectors go on fetching. To let it run, a repair would need its own copy of every account's sums.

A stop is a flag that the long loops look at, and that unwinds the stack as a panic does. An abandoned draft leaves only the accounts' numbers behind, and every authority gives those before it looks at the flag.
`TestRepairsUnderTheRulesOfARealNetwork` stops one authority's draft at a random moment, and compares its fit with another's. It passed 1,000 seeds.

## What mends gain

In one run of `BenchmarkCutToFinality` at 30 million, on four busy cores, the path took 519 ms with 120,000 late rows and 521 ms after a rush of 4.5 million. A review of 68e3ceba had 540 and 2,336 on eight.
The mends took 5.1 s before the cut. The benchmark lets them finish, so it does not show a host that falls behind. The largest part of proposing is now blame for the 3.7 million failures.

Fifteen processes on four cores played three cycles of 450,000 with an auction. A cycle had up to eight marks. One mend began after the cut-off, only to confirm a repair, which needs no confirming. Authorities now give that vote only for a whole draft.

## The caps

Repairs and attempts were given these limits. A whole draft keeps those of version 3. **Only the first three remain, and only above 2.1 million obligations:** the others named an honest dealer ([112](112-knots.md#winning-the-value-back)).

| stage | version 3 | capped |
| --- | --- | --- |
| the search stops improving | 2^29 steps, and never in a small book | 2^26 |
| its drain | 2^26 | 2^25 |
| obligations that it is given | 6.3 million | 4.2 million |
| exchanges by age: shared steps | 2^27 | 2^25 |
| one account's own steps, and its pairs in a round | no limit but its debits | 2^25, and 2^22 |
| urgent exchanges, and the turns after them | 2^26, and 2^27 | 2^24, and 2^25 |

These are single runs of three cycles of 3 million, with two drafts, on four cores of a host whose load was 400 to 700. Steps and values are exact. Each cell has the three cycles.

| book | steps after the cut, millions | processor seconds | late, lost in the end, % | honest members named |
| --- | --- | --- | --- | --- |
| `ninety`, version 3 | 13, 28, 36 | 2.1, 3.5, 4.8 | 8.97, 6.17 | none |
| version 4 | 13, 29, 49 | 2.0, 4.4, 7.4 | 8.74, 6.05 | none |
| `cash10`, version 3 | 94, 127, 206 | 8.7, 14.2, 21.0 | 13.33, 7.17 | none |
| version 4 | 100, 45, 54 | 8.9, 5.7, 7.4 | 12.44, **7.43** | 0, **1**, **1** |
| version 4, with 2^27 steps for an account | 100, 203, 200 | 9.4, 20.3, 21.0 | 12.81, 7.42 | 0, 1, 0 |

**The cap on one account costs the largest dealer some exchanges by age,** and the cycle says so. Its exchanges run on one core, so without the cap that book takes three times as long. Four times as many pairs in a round changed nothing.

## What is left

Ten seconds for every book is **not reached**. These are single first attempts of `BenchmarkSlowestBooks` without a draft, two at a time on four cores. Version 3's are from its known issues, on other busy hosts. Books of 13 and 29 million were not run.
These times are with all the caps, and were not measured again without those on exchanges. Expect them to be nearer version 3's.

| book | obligations | seconds | of processor | version 3's | where they go |
| --- | --- | --- | --- | --- | --- |
| `absurd-seesaw` | 4.2 million | 22 | 22 | 57 | about a third each to the search, the waiting room and exchanges, all on one core |
| the same | 6.3 million | 8 | 9 | 74 | it is too large to search whole |
| cash at half of need, all urgent | 4.2 million | 21 | 34 | 86 | reading dealers' accounts again in each round. 378 members are named |
| no funds | 4.2 million | 20 | 32 | not known | a drain that fails |

The stages that must finish have a share for each obligation, which is what keeps a hostile pair from spending others' steps. Smaller shares leave out obligations that fit, or name honest members.
Exchanges that do not read a dealer's whole account in each round are still the cure that is needed.

- A running repair and the cut's own can add up to twice the caps.
- A later attempt is still fitted whole.
- The priced search has at most eight sections, and its drain one core. Only [knots](112-knots.md) were moved to all cores.
