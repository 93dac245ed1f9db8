# Review: from the cut to finality

A reader who wrote none of it attacked netting, the council's tally, mandates' exposures, dated obligations, closing balances, and
what waits for a lock. The positions were a few hostile members, the thief of a venue's key, Byzantine authorities, a Byzantine ledger
replica, a corrupt ledger, and unlucky restarts. All of it was done on state machines and in the simulator, and none on real processes.

## Found and fixed

| what was wrong | the fix | test |
| --- | --- | --- |
| Netting asserted, in two places, that nothing which fits is left out. That is about the quality of a choice. A slip in any earlier stage stopped all seven authorities, again at each restart, and one such slip had just been found. | Netting asserts only safety: no account is short, and each asset sums to zero. Such an obligation is reported like one that the budget left out, but no member is named. The cycle counts it, the authorities warn, and the tests and the audit fail on it. | `TestAnObligationLeftOutForNoReasonStopsNothing`, in netting and in search |
| One venue's key could fill every member's `dated_limit`. With 600 members that is 1.2 billion obligations, saved a cycle's limit at a time and all due in one cycle: by the measured 240 bytes each, 290 GB at every authority. At a cent each, few mandates would stop it. | A venue has at most 16 times `dated_limit` open in all, or as many as it can have open without dates if that is more. | `TestAVenueCannotFillEveryMembersDatedLimit` |
| The clock by which sides expire never went back. After wrong clocks had cut more than `trade_days` ahead, and the schedule had been repaired, every new side was `TOO_LATE` until the real date caught up. The simulator showed it only with sides and wrong clocks together, which no test ran. | A repair drops the sides that have expired, so they stay expired, and then sets that clock back. The simulator's model keeps them expired too. | `TestSidesMatchAgainAfterARepairOfTheSchedule`, `TestSeedsWithEverything` |

For the first we also considered naming the two parties as spenders, which would keep the promise's wording but accuse honest members. Putting the
obligation back at the last moment would hide the bug from the tests.

## What was run

| run | size | result |
| --- | --- | --- |
| The simulator, governed, with a random mix of venues, dates, sides, shapes, releases, peeling, wrong clocks, short pages and handovers | 4,200 new seeds after the third fix | no broken promise |
| `TestManyCyclesOfCarriedObligations`: six cycles with carried, struck and early-struck obligations, small and peeled | about 15,000 markets | no panic, and no false shortfall |
| The same with up to 12,000 new obligations a cycle, and half the cycles at the deep effort | about 4,000 markets | the same; see below for fairness |
| The same with three cycles of 130,000 to 290,000 new obligations | 54 markets | the same |
| `TestWeeksOfDatesAmendmentsAndRestarts`: weeks of dated trades, cancellations, mandates, suspensions, halts and repairs, with a restart before every block | 160 histories | Nothing settled early, no outcome changed, and the mandates' open cash matched the statuses. |

Both new tests take `-seeds`.

## Read and found sound

- A tally that was made before a repair, an amendment or a restart gives the same book as one made afterwards.
- Closing balances that are replayed or false cost an attempt at most, and cannot put the forecast out of range.
- A blocked reservation is asked again after each verdict, in whatever order the verdict and the receipt come. Neither it nor a waiting ledger transaction can take the cover.
- The ledger's queue checks its room for each row, is empty without a lock, and can be restored after a suspension or a delisting.
- The pause of ledger transactions ends by its own timer, whatever the council does.

## Left

- **A venue's thief can still slow every cycle.** 64 million dated trades that fail would cost about 30 s a cycle and 15 GB, scaled from the measured cost of each. The cycle that
  heeds the suspension lists every one that waits. PROMISES.md now says so. Many members in league have no limit in all either.
- **Any other panic in the search still stops the network**, until there is a new build. There is no simpler rule to fall back on, though the `effort` rule can turn off the deep search for later cycles.
- **Fair exchanges were missed in 4 of the 4,000 markets**, all small books forced through the stages of a large one. They had spent the book's or an account's steps for
  exchanges, and passed with more. PROMISES.md already excepts that.
- **A cycle goes through every lot.** A member who gives each trade on a page another date makes a lot of each. That was reasoned, and not measured.
