# 42. What the new netting cost in finality, and winning it back

The rebuilt netting met its targets for value, and made some cycles slower. We knew of the short dealer. Playing every shape of `korvane generate` against d4ae1c5
showed a worse case that nobody had timed: every cycle of `tight` was searched deeply. [PERFORMANCE.md](runs/performance-of-version-1.md#every-shape-of-the-generator) has the final figures.
Times below are from a very busy Xeon, and moved by half between runs. Steps and values are exact. The options that lost were experiments, and were not committed.

## A dealer's backlog

In the eighth cycle of `dealer` (seed 4108), the dealer has 49,000 purchases, of which 3,000 are kept. The exchanges for fairness went round eight times. Each round read all of
them from all over the book, and made three binary searches for each of 31,000 claimants. These are the steps of the whole search, for each obligation.

| change | steps | what we saw |
| --- | --- | --- |
| none | 50 | |
| One pass, newest first, notes the largest place of each file. Only a debit that one of those could serve is a claimant. | 19 | Thousands still had false hopes. |
| A place on which both the seller's cash and the buyer's securities rely gets a file of its own. A search gives up once the files are stale. | 13 to 19 | Rounds were cheap, but there were over 20, each with one link of a chain. |
| After a round, follow up among its few kept and hopeful debits. Stay on cash until it is quiet, and only then look at the securities. | **11** | five full rounds |
| Follow up sooner, on a list that shrinks | 12 | no gain |
| Admit only the oldest of those who are sure of a place | 11 | no gain |

What a round frees now goes to carried obligations by age, and only accounts that have risen are looked at for that.

**That had a bug, which panicked.** An obligation could fit, lose its turn to another, and then fit again after a later credit, though none of its accounts had risen on balance. It stayed out, and the last check
found it. Thousands of property tests and 192 cycles of `tight` had passed. We went looking because a replay of `tight` ended early, and found it by reading. Books of 100 to 400 obligations among a few members, two thirds
carried, show it once in a thousand, and 40,000 of them pass now. `TestWhatTheExchangesMakeRoomForIsPutBack` has 2,500.

d4ae1c5 made no such exchanges, and netting still takes about twice as long as it did on that cycle. We found nothing to move before the cut-off: the exchanges depend on the last
obligations and on the closing balances. Only the list of where the carried obligations were saved is now made beforehand.

## The cheap test

It compared the loss with a floor. That cannot tell value to win from a loose floor, and two members could add as much as they liked.

Now each excluded obligation counts for the part of its value that the need of neither of its two sources explains. That part is charged to the party with less of it, and no
member is charged more than 0.05% of the turnover. So k members add at most (k - 1) times that. A cap for each pair would have let five members do what now takes eleven.

| books | loss above the floor, % of turnover | unexplained, % of turnover | as % of the loss that is not impossible | points that the deep search wins |
| --- | --- | --- | --- | --- |
| `patchy3`, 8 seeds | 0.44 to 0.85 | 0.14 to 0.38 | | under 0.1 |
| `broker3` without a cliff, over 20 seeds | 0.35 to 0.87 | 0.13 to 0.41 | | up to 0.17 |
| `broker3` with one | 0.92 to 7.4 | 0.57 to 4.6 | 29 to 62 | 0.3 to 5.4 |
| `fund50`, `fund90` | about 9 | 5.3 to 7.3 | 30 to 34 | 1.9 to 3.2 |
| the generator's `tight` | about 6 | 2.1 to 3.3 | 15 to 22 | about 0.7 |
| shaped `fund90` | 3.5 | 2.9 | 24 | 0.2 to 0.3 |
| `bonds90`, cycles 4 to 8 | 1.0 to 1.8 | 0.8 to 1.7 | 14 to 19 | 0.03 to 0.2 |
| `cash50` | 3.5 to 5.1 | 3.2 to 4.4 | 26 to 32, all for cash | up to 0.2, and nine points by count |

The search is deep if the old test passes, the unexplained loss is over 0.5%, and it is over 27% of the loss that is not impossible, or 15% where it is mostly cash that is lacking.

We first drew the line at 0.63%, and a fresh seed of `broker3` then fell 0.41 points below its bound, so those seeds were spent and we drew others for the final figures.

The last condition was added for `tight`. Even after the next section, its deep search took about 450 ms on a quiet host. The next cycle's deposits arrived meanwhile and cost a second
attempt, so cycles were final in 1,000 ms where d4ae1c5 took 110. We chose finality. The price is about 0.7 points on `tight`, and 0.35 to 1.4 points on `fund50` and `fund90` laid over our generator's
trades. The late cycles of a dealer's `backlog` give up about one point. The margin between 24% and 30% is narrow, and was found on these two families of markets alone.

## A shorter deep search

| option | result | kept |
| --- | --- | --- |
| Anneal eight groups of securities side by side, each with a share of the spare cash | `fund90` won 0.3 points less and `dealer` 2 to 3 less, and more steps did not help. Most good exchanges mend cash through another security. | no |
| No dive, and only a short annealing | enough for `bonds90`; `cash10` ends 5 to 9 points below its bound | only where the prices leave little to win |
| Tiers of a fifth in the dive, in place of a sixteenth | the same value in a third of the time | yes, in a large core |
| Anneal in short spells, until two in a row win little | An eighth of the steps wins nearly all on most books. `dealer` goes on for longer. | yes |
| Fewer steps for the second mending | One `cash1` went from 2.6 to 4.8 points below its bound. | no |
| Give freed cash to small obligations first, 3 times in 8, and double the bonus for each obligation | `cash50` passes 94% by count in a third of the steps | yes |

The deep search now takes 190 to 590 steps for each obligation, where it took 600 to 1,200. `dealer` still takes about 900, since two dives fail before annealing does the work.
It loses up to a quarter of a point against the longer search on the reviewer's books, and lost 0.7 on one with cash at 3%. It still uses one core.

## Large books

- **Growing lists.** At 300 million, 3.6 s of the peel's 6.6 s went on growing the lists of first turns, on one core. They are now counted first, and filled side by side.
- **The waiting room** is filled on all cores. Few obligations fit when it is filled, so those are set aside, and no level changes until the end.
- **The legs** are encoded in pieces, side by side.
- **Outcomes.** Root causes are found for groups of securities side by side, and pages are made for each strand side by side. The tree of exceptions was hashed twice, and is now hashed once.
- **Hostile rows** cost most in the search's own putting back and exchanges, which the last stage then repeats under each member's share. In a book of over 250,000 the search now
  gives those 4 and 16 steps for each obligation. Leaving the exchanges wholly to the last stage was worse: with cash at 10% they then ran out of steps.
- **Too many contested.** If sparing the busiest members' obligations still leaves too many, the search gets the most valuable 3.1 million, where it got none.
  At 30 million that took `ninety` from 85.3% to 90.6%, and `cash10` from 89.0% to 90.5%.

## Not done

- A deep search that is followed by a deposit is made again in the second attempt.
- A book with over 100 million opened is still not searched.
- A `tight` book of 4,000 obligations appears still to be searched deeply: it fell behind on four cores at 0.5 s a cycle.
- An ordinary cycle of 40,000 is still indexed after the cut-off, in about 2 ms.
- Working out the outcomes needs about 100 bytes for each excluded obligation, so a cycle of 300 million of which most is excluded would need over 30 GB by then.
