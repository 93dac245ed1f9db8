# peers-retired-word-for-a-moment: a node could decide something for good on a retired key's word, just before it forgot that word

## How it showed

[peers-retired-word](peers-retired-word.md) left two moments in which a node knew of a handover and still counted the retired key, against R3.
One lasted until the registrar had acted on the handover. The other lasted until a message that had outlasted its link was forgotten.

Tests that held those moments open showed that what is decided in them stays.

- A node passed its signing guard on the word of one peer and the retired key, in each of the two moments.
- An authority's floor for pruning its log rested on the retired key's routes.

By reading, the log could also have taken a period or a block that was in doubt. The meter of lag decides nothing that its forgetting does not take back.

The key could have said the same just before the node heard of the handover, when it counted as Byzantine. So the moments gave it little that it did not have.

## Cause

The word was forgotten some time after the handover became known, and those who decided did not ask whether that was still to come.

## Fix

`Registrar.Replacing` is true for a seat from when its handover is known until the registrar has forgotten the peer, and then for as long as a handler runs for an ended link with another key.
The transport answers that last question with `Lingers`. Meanwhile the log keeps no status, period or answer of that seat, and the scheduler leaves its routes out of the floor. Votes and proposals are taken as before.

Nothing waits, and neither question takes a lock.

## Tests

- replica: `TestARetiredKeyThatIsYetToBeForgottenLetsNoNodePastItsGuard`. Its first case failed before the fix, and its second fails if the registrar does not ask `Lingers`.
- authority: `TestTheLogIsNotPrunedOnTheWordOfARetiredKeyThatIsYetToBeForgotten`, which failed before the fix.
- transport: `TestAnEndedLinkLingersUntilItsLastMessageHasBeenDealtWith`, which fails if a running handler is not counted.

The run before the fix also ended in a panic, because the first test did not yet close its stores of blobs.

## Cost

Two atomic additions for each message, and a few atomic loads for each event of the log. The heir's status is not counted until the retired key's last handler has returned, and is sent again unasked. No format has changed.
