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

## The attempt to break it

A second reader found no fault, and changed no code.

**By test:**

- The three tests passed 40 times under the race detector. Each failed when `Replacing` and `Lingers` were made false.
- A key filled a real link with empty messages behind a handler that was held up, and was then replaced. What had been read is still counted on its way to being dropped, so `Lingers` flickers until that is used up.
  On the urgent lane this ended within 1 ms. On the bulk lane it ended after 2.7 s, and was true in 0.15% of the polls. Each flicker that the log sees costs the heir one status, or one open call for blocks.
  The windows of the closed connections bound it, and it errs towards not counting, so it was left.
- On real processes, one authority's seat changed hands 18 times while five others were paused, killed, cut off and had their power cut. Two authorities were then killed, and a third was restarted.
  It passed its guard, which took the last heir's word, and a cycle settled.

**By reading:**

- **`Replacing` ends.** Whoever learns of a handover wakes the registrar, or its next question to a peer does. No handler waits for the log's driver, for a state machine's lock or for the archive folder, so none waits for the heir's word.
  A key is never listed twice, so the heir's own ended links do not count.
- **What is dropped comes again.** Each status is sent again and carries its echo. A period is offered again for as long as a status lacks it, and routes are told again.
- **Others who take a peer's word.** Offers of checkpoints, chunks of terms and notices are compared with the roster when they are used. The tally may count a retired key's share until the registrar acts,
  but the attestation names its epoch, and the log and the SDK judge that for themselves. Earlier blocks prove themselves. Leases rest only on an authority's own processes.
