# Review: netting and shaped trades

A reviewer who wrote none of it read the tally, the peel, the deep search and shaping, in about half an hour. The aim was to make two authorities disagree, to make
netting panic, to lose or misreport an obligation, or to make a few members costly to everybody. Times are from a busy machine, and only the steps are exact.

## Found and fixed

**Four members could turn the search off for everybody.** A book in which short accounts opened more than 6.3 million obligations got no search. A pair of members may
sign a million in each cycle, and these are carried for three more, so two pairs were enough. With shapes that is 62,500 signed trades for each pair and cycle.
This is the percentage of value that settles in books of about 20,000 honest obligations:

| book | deep search | no search |
| --- | --- | --- |
| 3% of securities accounts short | 97.6 | 97.2 |
| a broker who trades back to back | 93.4 | 70.3 |
| every account at 90% of its need | 46.0 | 32.7 |
| cash at 10% of need | 82.7 | 14.3 |

Now, if too many are opened, the search is spared only the obligations between two busy members. Beside 6.4 million hostile obligations the third book went from 32.9% to 45.9%.
We feared that a search of only the quiet members' obligations would harm honest books that are over the limit. In four books of 200,000 with lowered limits it was
never worse than no search, and up to 13 points better. Three benchmark books of 30 million (`lean`, `ninety`, `cash10`) get the same fit as before. A Market-tier book that takes the new path was not
measured, and may now spend the time of a search that it was spared. A book with 100 million opened is netted as before. By reasoning, the attack now takes 34 members.
`TestAFewMembersCannotTurnTheSearchOff`, `TestAPartlySearchedBookKeepsEveryPromise`.

**A Byzantine authority could make a client decode eight million parts.** The SDK counted only a response's outermost fields. The parts of a shaped trade lie inside
a status, and each takes two bytes to send and about seventy to hold. The SDK now counts them before it decodes. `TestAResponseWithTooManyPartsIsNotDecoded`.

**The statuses of many shaped trades could not pass from a worker to the caller.** The council process read at most 4 MiB of a worker's response, and
4,096 trades of 16 failed parts take up to 10 MB. It now reads as much as the SDK does. `TestTheLongestStatusesOfAWorkerArePassedOn`.

## Found and left

[Journal 42](../42-netting-regressions.md) has since fixed the first of these, and made the second cheaper.

- **Four obligations and no funds start the deep search.** Two members sell each other one security twice, at a huge price that differs by a cent. An ordinary book of 40,000 went from
  0.15 to 29 million steps (10 ms to 1 s), one of 250,000 from 0.9 to 83 million (40 ms to 4.6 s), and one of two million from 1 to 13 million. We considered leaving the
  pairs that lose most out of the cheap test. By reasoning, a third member defeats that, so we did not build it. PROMISES.md has the figures.
- **Two members can cost each attempt 0.4 to 1 billion steps**, or 13 to 30 s here, with the four million obligations that the limit and carrying allow them. Four of our hostile patterns do so.
  The others lost no value. A lower `obligation_limit` is the remedy.
- **Padding a small book has it peeled.** Beside 262,144 wash trades, the broker's book settled 93.0% in place of 93.4%, and the ordinary one 97.46% in place of 97.59%.
- **A shard reads all of an old cycle's filings again for each chunk of its cancellations** (read, not measured). A shaped trade's cancellation counts sixteen times there.

## Tried and found sound

About 19,000 random books of up to 1,000 obligations went through the deep search whole, peeled, crowded, partly searched and unsearched. Their amounts mixed 1, 2^38, 2^62 and 2^63-1,
with back-to-back trades, carried and struck obligations. None caused a panic, an overdraft, a false shortfall, a bound above another way's loss, or too many steps. No book under
200 obligations missed a fair exchange. A quarter were also tallied in other pieces and opened twice, with the same result.

We read, and found no fault in: the order of age across chunks and shards, a restart in mid-cycle, the workers of the peel, the outcomes of carried and cancelled obligations, the
division of a trade, a conflict of shapes, the cancellation of parts, and the position that a part's proof claims. None of this review ran on real processes.
