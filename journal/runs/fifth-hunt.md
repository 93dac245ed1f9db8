# A fifth hunt

The whole system was divided among reviewers who had written none of it. Each began at 5d364da.

## What earlier fixes had left

One reviewer searched the journal for what a fix or its second reader had left, apart from the audit, and held each against the promises.

| id | what was found |
| --- | --- |
| [edge-open-amounts-without-a-shard](../bugs/edge-open-amounts-without-a-shard.md) | Open amounts could not be read while three authorities each lacked a shard. |
| [edge-low-amount-called-complete](../bugs/edge-low-amount-called-complete.md) | Two liars and two laggards could have too low an open amount pass for a complete one. |
| [edge-funding-doubt-untold](../bugs/edge-funding-doubt-untold.md) | Funding gave an upper bound as if it were the shortfall. |
| [days-silent-restore](../bugs/days-silent-restore.md) | A restore that waited for a blob did not say so. |
| [api-light-callers-keep-their-places](../bugs/api-light-callers-keep-their-places.md) | Beyond 1,664 light callers, members did not get equal rows. |

The liars of test/byzantine had fallen behind the format of a request for a chunk. They took the wrong flag for the one that asks for a hash, and two of their own requests no longer parsed. They now use the present format.

**Judged to be no bug,** by reading.

- A move under way can take the blob of an interrupted state sync. The blob stays on the node's disks, is read from there or from the peers, and comes back with the scrub. To exclude that, a state sync would have to wait for the archive folder.
- A repeated vote for a cut, or ignored closing balances, can wait for the node's next block. They are small and bounded, and have no effect.
- A request to cancel that is made just after its trade has ended may be told only that it is kept. That is true, and claims no cancellation.
- A move does not notice a file that was deleted, and a crash can lose the scrub's finding of the last second. The next scrub finds both, and PROMISES.md says that a loss is not noticed at once.
- A crowd can keep a user of the console from logging in at a new address. That is the price of the bound on guesses, and OPERATING.md states it.
