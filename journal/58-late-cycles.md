# Late cycles spare what fails

## The problem

Carries counted cycles, and the cycles missed in an outage settle back to back. With five-minute cycles and two hours down, an unfunded trade was
rejected 4.3 s after the nodes caught up. The workload format allows a late cycle not to count, and requires every other to.

## The choice

The state machine has no clock, but the order of cuts and commits in its log proves lateness: a cut takes five clocks, and finality follows the commit.
So a cycle is late if it was cut before the previous commit, or the next was cut before its last attempt. No new vote is needed, and liars cannot make a timely cycle look late.
The rule is in [council/late.go](../internal/core/council/late.go). All options were reasoned, and only the chosen ones built.

| question | chosen | lost |
| --- | --- | --- |
| Evidence | Cuts against commits | Cuts against the ledgers' receipts of a commit, or a passed deadline. Neither proves that a ledger applied the commit late, since only its answer may be slow. The price is that a ledger which fails between a commit and applying it, and is back within a cycle, costs one try. |
| The first cycle of an outage | Authorities vote for the latest overdue cut first. A first attempt that the next cut overtakes is judged again before its commit, and is aborted only to take back a rejection. | Aborting any overtaken attempt, which would give a cycle more than three without a fault. |
| The bound | A spared obligation holds one of `obligation_total` places, charged to the party at fault. Without a place, the late cycle counts. | Refusing new trades of members with many failures. That bounds nothing: behind a ledger's outage all are saved before any is known to fail. Counting both parties, as other totals do, lets a defaulter use up its counterparties' portions. |
| Who is charged | Kept with the obligation | Worked out in each cycle. Two members could then pass the blame back and forth, and gain a new portion each time. |

## A wrong first design

At first every late cycle spared. A network whose cycles are shorter than it can settle is late for good, as with 1 s cycles and 150 ms between sites, and would never have rejected anything.
Catching up differs from that in the log: commits follow each other with no cut between them. A score now rises when cuts keep falling between late commits, and when it is full they count.
That takes at least eight commits, each after a new cut-off. Bursts of 32 cuts are not scored, or a council that had been away for days would look slow.

## Cost

Catching up nets the spared obligations again in every cycle, and writes an exception for each. The worst book grows by `obligation_total`, and as much for venues.
Dated obligations are untouched: their last day is a signed term.

## The attempt to break it

No timely cycle was found spared. A hundred random histories, with cuts at every step, halts, deadlines, holds, small totals, changes of the carry limit and the switch, were held against a client's view
and audited, with a restore before each block (`TestRandomOutagesAreLateOnlyAsAClientSeesThem`). On 15 processes with five-minute cycles, an unfunded trade was still carried after outages of 2 and 60 hours, so their backlogs did not fill the score.

One fault was found. A status followed an undated trade through every cycle that had carried it, which the carry limit used to bound. After 60 hours that was 720 reads for each, for good.
It now walks 8 cycles and halves the rest (`TestAStatusOfWhatWasCarriedThroughAnOutageReadsFewCycles`).

These remain, by design:

- The first timely cycle must count, and may close seconds after the service is back. A trade on its last try then has only those seconds.
- A member that is short only because others failed it is charged for the places all the same. The default portion is 200 among 600 members, beyond a common 120,000.
- All venues' trades share a member's one portion.
- Three honest clocks that run ahead of a client's by more than a commit takes to reach it can, with two liars, make a cycle late that the client finds just in time.

Not tried: a corrupt ledger or lying authorities on real processes, and a repair of the schedule beyond the simulator's seeds.
