# queue-spares-only-a-portion: what awaits a queue loses its tries once the places are taken

## How it ended

Version 4 has [allowances](../102-allowances.md), so a backlog settles together with what relies on it, and nothing has to be spared. `TestAllThatReliesOnABacklogSettles` guards that. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

The eleventh hunt found it on real processes, with an `obligation_total` of 16.

**How it shows.** After an outage of 18 cycles, a member's 18 purchases at a venue drain from the queue, two a cycle. Six of its 18 onward sales are rejected as short in a timely cycle, against promise 11.

**Cause.** What awaits a queue shares the places of what late cycles spare: half of `obligation_total`, and then a portion for each member. An outage hands on room for eight times that total.
By default it takes over 300,000 failing trades at once.

**Fix.** None was built. These were weighed:

| option | verdict |
| --- | --- |
| Give them places without a limit | A member with one queued trade could add to the book in every cycle for 32 days, so no total would bound it (L1). |
| Give them as many places as an outage hands on | They would stay beside the next outage's. The fullest book that the rules admit already nearly fills a host of 8 GB. |
| Put such sales off before they are acknowledged | A shard cannot know what a trade relies on. |

**Test.** `TestAllThatAwaitsAQueueKeepsItsTries` is expected to fail.
