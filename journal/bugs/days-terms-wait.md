# days-terms-wait: a peer's call for archived terms held up the terms of recent cycles

## How it showed

A second reader found it by reading, and then by a test. An authority's council was days behind its shards, as in a rebuild, and the archive folders were away. One peer asked it for the terms of an archived cycle.
From then on it gave no peer the terms of any cycle. An authority whose own worker is away settles by those.

## Cause

The council's last settled cycle decided whether a call was about an archived day. Any other call read the records as a state machine does, and so waited for ever on the cores that all peers share.

## Fix

Those cores read only what is at hand. A call that needs more goes to the core for archived cycles, and its time limit.

## Tests

test/faults: `TestAPeersCallForArchivedTermsHoldsUpNoRecentOnes`. Before the fix it printed `after another peer's calls about archived cycles, the last cycle's terms are not given`.

## Cost

None.

## The attempt to break it

By reading, a second reader followed each path of a call for terms. A read that is cut short gives up the shared core before it waits for the other, and leaves no half reply, since the reply is set last.
A peer's call for a recent cycle whose batch is damaged here now queues behind archived ones, and the peer has other authorities to ask. Nothing was found that holds up a recent cycle's intact terms.
