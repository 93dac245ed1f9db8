# 98. Bounding a cycle's memory and time

## Memory

[Entry 93](93-the-book-in-memory.md) fitted the fullest book into 8 GB. But up to 800 million obligations wait outside the book, on up to 40 million pages, and [one commit could touch them all](bugs/worst-case-memory.md).

| option | verdict |
| --- | --- |
| Count pages against a book's room, and spread endings over cycles (reasoned) | No. An honest member's trades lie on the pages that a league pads, so they would lose their portion. And what a sweep settles cannot wait for another day. |
| Charge places at intake for each new page (reasoned) | No. That is a lower limit, and the padder would not pay it. |
| Pack the records more tightly (reasoned) | No. About 240 bytes a page would remain, which is 3 GB for a book and 10 for all. |
| Hold nothing for each page | Chosen. No rule changes, so the audit and earlier versions gain too. |

| what was held | bytes | now |
| --- | --- | --- |
| a commit's records, twice | 300 a page | put as they are made, and moved to a scratch index beyond 128 MiB |
| the leaves of the outcome tree | 48 a page | folded, 256 into one hash, and hashed again at the commit |
| the list of a cycle's pages | 16 a page | in version 3, records of 16,384 |
| the lengths of trails | up to 96 a page | a cache for a 32nd of the book |
| what has no turn | up to 160 a page | the ages of what has one, in 4 bytes each |
| what is swept | 80 a page | a bit for each obligation that would end |
| lots that await their commit | over 110 each | packed |
| what ends in lots, and the marks that this leaves | up to 4 each | found again when needed, and catalogued group by group |

The first build kept those pending changes as closures. The test that the council holds no callback refused it, and they are now data.
It also took every obligation that a commit puts by for one of that cycle. After a repair of the schedule that is false, and `TestWeeksOfDatesAmendmentsAndRestarts` showed it.

## Time

Five minutes were the aim, and [are not reached](bugs/five-minutes-not-bounded.md). Two things take the time.

**Netting.** Three attempts at the fullest short book took nearly six minutes on two cores. Nearly all of it went to exchanges for fairness, and little to the search for value.
The figures are for a later attempt, with cash at half of need and everything urgent. They are single runs on a busy host.

| option | processor seconds, at 4 and 29 million | value lost, beside a first attempt | verdict |
| --- | --- | --- | --- |
| Fit afresh | 86, 154 | the same | too slow |
| Go on from the last choice (8527baa2) | 26, 87 | 14% and 30% more | No. Those runs followed small withdrawals. In a small book it lost 12% more than a fresh fit to the same funds. |
| Fit afresh, with a sixteenth of the steps for exchanges | 19, 62 | the same | Chosen. It needs no state either. |

It names more honest members, so it begins only after an attempt of 1.26 billion steps, when two more such attempts could miss the five minutes. At first two attempts together could set it off, which was [needless](bugs/honest-members-named-spenders.md). We had first guessed that the search was what a later attempt should spare.

**Reading what waits.** Nothing here was built.

| option | why not |
| --- | --- |
| Let a cycle read only a window of the lots | A trade within its member's portion would wait behind a league's, against promise 8 and D2. |
| Bound the last day's sweep | A funded trade would be rejected for the service's capacity. |
| Index the lots by member and by account | It would spare the reads that find nothing. But if 800 million are funded in a day's last five minutes, one cycle must still settle them all. |
