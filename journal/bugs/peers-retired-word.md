# peers-retired-word: a node still counted what a peer had said, after it had learnt of that peer's handover

## How it showed

By reading, after [sdk-retired-figures](sdk-retired-figures.md), and then by tests. R3 says that peers stop listening to a retired key, and stop counting it, as soon as they know of the handover.
In each case below the retired key made up the number, beside as many Byzantine nodes as the budget allows.

| what was counted | for how long | what the test saw |
| --- | --- | --- |
| An offer of a checkpoint | 20 s, and throughout a download | The node stored a forged checkpoint and offered it on, or waited without end for its invented history. |
| The hash of a chunk of terms | 3 s | An authority took forged terms to net. |
| A period of the log | until the heir sent one | The log took a forged period. |
| An answer of blocks that are in doubt | up to 30 s | The log believed a forged block. |
| A height, for the signing guard | for good | The guard was passed with an empty log. |
| A report of progress | for good, once noted | The node called itself behind a cycle and a block that will never exist. |
| The floor of an authority's checkpoints | until the heir sent its routes | The log could be pruned on the word of too few. |
| A call on a link that had yet to follow the handover | 100 ms, or at a worker until its council process answered | The call went to the retired key. |
| Messages that had been read from a link before it ended | a moment | They were delivered as the seat's. |

The heir counts against the budget until it has caught up. So most of these need a node that hears of the handover late, or does not hear the heir.

## Cause

The tally of shares forgot a retired key. Everything else was kept by seat, with no note of who had held it.

## Fix

- An offer counts only while its peer keeps the seat. A state sync is given up, before its checkpoint is stored, once too few of the holders have theirs.
- A chunk of terms is asked for again if a handover became known while it was fetched.
- When the registrar has ended a link, the log, the meter of lag and the scheduler forget that peer's word. The log keeps its votes and proposals, which prove themselves.
- The router makes no call to a key that it knows to be retired, and the transport delivers nothing from a link that has ended.

One cure failed. To delete the noted heights that too few others vouch for let a node that was truly behind pass for ready, since a false height displaces the true one before it. They are lowered instead.

## Tests

- replica: `TestARetiredPeerHasNoSayInWhichCheckpointIsRestored`, `TestWhatAPeerOfferedBeforeItRetiredIsForgotten`, `TestARetiredPeerCannotKeepANodeBehind`
- consensus: `TestARetiredPeerBearsNobodyOut`
- transport: `TestARetiredKeysLastMessagesAreNotDelivered`
- authority: `TestARetiredAuthorityHasNoSayInAChunkOfTerms`
- shardrouter: `TestNoCallGoesToARetiredKeyThatIsStillLinked`

Each failed before the fix, with empty bodies for the two methods that are new. `TestAPeersWordIsForgottenOnceItsLinkHasEnded` and `TestARetiredAuthorityHasNoSayInHowMuchOfTheLogIsPruned` were written with the fix.
No test shows that the log and the scheduler are registered with the registrar.

Two runs failed for faults in the new tests: a stand-in for the log lacked a method, and a stand-in for the links was changed while a call still read it.

## Cost

A handover may cost a rebuilding node one download of a checkpoint, and an authority one chunk of terms. No format has changed.

## The attempt to break it

None yet by a second reader.
