# intake-caches-outgrow-the-host: the default rules fitted their host only while nobody read

## How it showed

A second reader of [known-2](known-2.md) added up what one process can hold under the default rules. The council's worst cycle has 596 MiB live, and the sides 164. The cache of outcomes could add 640, which a league fills with its own
carried obligations in about nine cycles. Garbage doubles all that, on a host of 2 GB.

## Cause

The cache was as large under every rule as a market of 30 million a cycle needs, and SIZING.md left it out of its sum. And the collector let a heap double whatever the host had.

## Fix

The cache holds as many exceptions as members can give one cycle, within bounds: 119 MiB by default. A node gives the collector a soft limit of 85% of the memory of its host or its control group, unless `GOMEMLIMIT` is set.
That changes only when garbage is collected, and no answer. SIZING.md now counts the caches.

## Tests

`TestTheCacheOfOutcomesIsNoLargerThanTheRulesNeed` printed `under the default rules the cache holds 620 MiB`. `TestANodeFindsHowMuchMemoryItMayUse` covers the reading of the limit.
The sum of all the worst cases, about 1.5 GB live, is arithmetic. No whole authority has been run at every total on a host of 2 GB.

## Cost

While a league gives each cycle a million exceptions, statuses of the last four cycles are decoded again more often. A node that is near its host's memory spends more time collecting.

## The attempt to break it

By reading, a second reader tried totals that overflow the cache's bound, a single list that is larger than the cache, and a bound that an amendment lowers. None changes an answer or lifts the bound. A test showed that the soft limit missed the first version of control groups: see [intake-older-control-groups](intake-older-control-groups.md). No node was run near its limit.
