# Watching a network without slowing it

An operator needs to know, in seconds, whether cycles are settling and whom they wait for. Before, the only way was to
call `GetInfo` on fifteen nodes. All figures here were taken while the 32-core machine had a load of 90 to 130.

## Where the times come from

The machines have no clock, so nothing in the records says when a step happened. The options:

- **The console times what it sees.** It would know nothing of the day before it was opened, and it looks twice a second at
  steps that take 10 ms.
- **Times in the log.** They would be one proposer's word, and would put a clock into machines that must agree.
- **Each authority notes them for itself.** Chosen. After each block the council leaves a dozen numbers with a recorder,
  which works out from their changes what has happened. Finished timelines go to a file that is never synced.

A ledger's step is timed when its quorum's shares arrive, and not when the log has ordered them, which is a round later
and after members have seen it. Over one run of 304 small cycles, the replay's members measured a median of 45.3 ms and
a p99 of 116.7 ms. The console, for 288 of the same cycles, showed 46 ms and 122 ms. In a demo, a cycle with two attempts
was 109 ms by the member and 110 ms by the console.

## Never holding up a cycle

A reader of a machine waits for its block, and the next block waits for the reader. The first matters as much as the
second: `GetInfo` used to hang for as long as netting took, which is just when one wants to ask. Now it, the overview and
every metric read what the last block left behind. Timelines and shortfalls come from the write-once records.

Only open locks, reservations and motions need the council to stand still. The first version copied all the
reservations, twice a second, and members decide how many there are. It now looks at 4,096 at most, and says so.

The council kept no list of standing reservations, only a record for each, and only the ledgers can list them. An
authority's operator has no business at a ledger's API, so the council now keeps the list, in its snapshot too.

An idle authority used 1,480 and 1,400 ms of processor time in 16 s with no page open, and 1,420 and 1,490 ms with one.
That is within the noise. On a quiet machine finality was no worse with a page open: see [PERFORMANCE.md](runs/performance-of-version-1.md).

## Whose key

What the console shows is every member's business. The node's own keys could sign a pass, and so could the operator's
key for motions, but either would then lie on a web server. A key listed in `node.toml` would be one more thing to set up.
The watch key is derived from the node's link key instead: the node needs no setting, and a thief can only read. The
price is that it cannot be revoked without replacing the node.

## Status needs no key

It matters most when the network is down, or one's own authority is. So it goes by what all fifteen tell anybody.
A node that is cut off from its peers still answers, and says that it is ready; `GetInfo` therefore now lists whom it
hears. "Hears fewer than a quorum" would have blamed the four survivors when three are dead, so a node is cut off when
it is linked to no more than half of those that answer.

## The page

It asks twice a second for what follows the last final cycle that it has: 157 KB at first with 288 cycles, then under 5 KB.
A stream would save little, and would outlive a session's end. It has no framework: a panel is a function that builds
elements from text, and twenty lines patch the differences in, so that news does not swallow a click.

Drawing everything at each turn took 108 ms with 288 cycles. The plots and the list are now drawn only when a cycle ends or
another is chosen, which takes 81 ms, and any other turn takes 2.5 ms.

The demo's buttons work only after its story, on the same disks started again. During it, a third dead authority would
have stalled a run whose record is about to be checked.

## A test that had to win a race

`TestOneNodeAloneSeesADecision` once tried for two minutes to get one node ahead of the rest. It had one node relay all
the votes, and hoped that it would decide first. But a node that is stuck is sent the precommits as well as the
prevotes, so the peer whose vote completes the quorum decides at the same moment. The one was alone only if two peers'
100 ms ticks nearly coincided, and their phases are fixed for the life of a process: hence a miss that repeats. In 16
tries of 16 with ReserveLedger, another node had the block too. The system was spreading a decision, as it should.

The test now loses chosen messages ([gagged](../test/faults/dropping)), so that just a quorum votes for a block and one of
those votes reaches nobody. It passed 11 runs of 11, two of them on two cores. With a node that forgets its locks at
a restart it failed 3 of 3: twice with different blocks, and once because that node could not even get to the height.
`TestFourAuthoritiesAreOutOfReachPastTheDeadline` had a second in which to partition. Its first repair still went
looking for a cycle that was not empty, which a slow enough machine could run out of. Now the ledger's replicas hold back
their receipts from the first lock of any cash, so there is nothing to look for.

These tests, and five of the six in `test/watch`, did fail while the machine's load was about 900. An empty cycle then
took some seven seconds, so the cluster fell ever further behind its cut-offs, as `korvane status` said, and every wait for the present
cycle ran out. They need a machine that settles an empty cycle in less than the second between two cut-offs. At a load of 150 to 230 all passed.
