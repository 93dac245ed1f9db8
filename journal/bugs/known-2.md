# known-2: four unfunded members, or one venue key, took every authority past its host's memory

## How it showed

Under the default rules, four members without funds had 14 million obligations open after 35 minutes, and the next cycle needed 3.4 GiB of live heap. The cycle that heeded the
suspension of a venue needed 3.0 GiB, at a quarter of that venue's allowance. SIZING.md gives the whole authority 2 GB.

## Cause

There were limits for each member and each venue, and none for all together. The default limits were those of a market a hundred times as large as the default host could hold.

## Fix

The genesis has `obligation_total` and `dated_total`, and a motion can change each. The shards judge the first for each cycle, which bounds what is carried as well, and lets no halt or outage close intake.
The council judges the second. Half of a total is common, and half is kept in portions. A trade gets in if either party is within its portion, so a small member can still trade with a dealer who has used up its own.
Venues have totals of their own of the same size, because a venue must not keep out what members sign (V5). The audit checks `dated_total` by its own arithmetic.

The default limits for one member are now 30,000 and 50,000, so it takes eight members to use up the common half of a cycle, and twelve that of the dated total. The busiest dealer of a generated cycle of 40,000 is a party to about 20,000. SIZING.md says what any rules need. `replay` and `init --workload` raise all limits beyond the workload's reach.

A suspension still expands all that it rejects at once. That now fits, since it needs less than netting the same obligations would.

## Tests

- `TestFourMembersCannotMakeTheCouncilOutgrowItsHost` and `TestSuspendingAStolenVenueKeyFitsTheHost` are the first cases. They printed 3.4 GiB and 3.0 GiB, and now need 64 and 59 MiB. The second now takes the venue's whole allowance.
- `TestAllMembersAndVenuesCannotMakeTheCouncilOutgrowItsHost` uses up every total, and needs 596 MiB.
- The tests of L1 to L3 in PROMISES.md cover the portions, halts, outages, lowered totals, and a cycle of 40,000 beside a league.

## Cost

- The network's id covers three more fields, and motions have a new change, with the tag 50. A shard's snapshot has changed.
- By default a member gets 30,000 new obligations into a cycle and has 50,000 dated ones open, and one venue 120,000 and 300,000. A larger market must raise the rules.
- Eight to twelve members in league can hold the others to their portions, until they are suspended: trades between two members who each have 200 in the cycle then wait, and dated ones between two who each have 500 open are rejected.
- Tests that have two members stand for a market now ask for the former limits, with `Genesis.RaiseLimits`.

## The attempt to break it

A second reader held the totals against each sentence of their prescription, by reading: whether a league can raise another member's count, pass a total through portions or first trades, close intake in a halt, or have an open obligation rejected by a lower limit, and whether the audit's arithmetic can fail an honest cycle. Those held. The claim that the default rules fit their host did not, since it left out the cache of outcomes and let garbage double everything. A test showed the cache, and both are fixed as [intake-caches-outgrow-the-host](intake-caches-outgrow-the-host.md).
