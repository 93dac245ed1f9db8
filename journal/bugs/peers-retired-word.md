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

Each failed before the fix, with empty bodies for the two methods that are new. `TestAPeersWordIsForgottenOnceItsLinkHasEnded` and `TestARetiredAuthorityHasNoSayInHowMuchOfTheLogIsPruned` were written with the fix,
and were later seen to fail with it undone. With no forgetting in `adopt`, the first found one report of progress left. With an empty `forgetRoutes`, the second found the floor still at 900.
`TestTheLogIsToldThatAPeerHasBeenReplaced` fails if the log is not registered with the registrar, and `TestTheSchedulerIsToldThatAPeerHasBeenReplaced` if the scheduler is not.

Two runs failed for faults in the new tests: a stand-in for the log lacked a method, and a stand-in for the links was changed while a call still read it.

## Cost

A handover may cost a rebuilding node one download of a checkpoint, and an authority one chunk of terms. No format has changed.

## The attempt to break it

One attack worked, and is fixed. A council process also links to a peer's workers, whose messages pass for that peer's. The registrar ended only the link to the peer itself, and the others lasted until the next review of routes, up to 100 ms later.
So a retired key could say everything again as a worker, just after it had been forgotten, and be taken for its heir. The router now ends those links together with the node's own.
`TestARetiredKeysWorkersAreCutOffWithIt` shows the links, and failed before that. What could be said over them was found by reading.

These held, by reading:

- **An honest handover.** The retired node decides its epoch's last blocks as the outgoing validator, whose link and record neither the router's check nor the forgetting touches. Whatever is forgotten of the heir by mistake is sent again unasked.
- **Old handovers.** A node that starts goes through them all again, and so forgets some present peers once. That costs one more status or list of routes. A state sync is given up only for a handover that became known during it.
- **Two handovers of one seat.** Tenures and rosters are compared only for equality, so two count like one.
- **The signing guard and pruning.** Forgetting can only take a peer out of the guard's count, and can only lower the floor and the height up to which peers are taken to have pruned.
- **Locks.** The log's callback is an atomic addition and a signal that never waits. The others take one lock each, while the registrar holds none.

With the further fix, `TestWorkersFollowAHandover`, `TestSeatsChangeHandsAndReservationsSurvive` and `TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst` passed.

The ending of the workers' links held in its turn:

- **By a test that was not kept,** under the race detector and on a real transport: links were set during a stream of reviews, 30 times over. Nothing deadlocked, and no link to the retired key came back.
  A link that was set with a stale key cut off the heir's worker, and the next review linked it again.
- **By reading.** Locks are taken in one order: the scheduler's, the router's, the transport's. None of them waits for a handler. Every review links all the workers that it wants, whatever it has linked before.

## A message that outlasts its link

Ending a link does not wait for a handler that has already been called. If that goroutine was held up until the registrar had forgotten the peer, its message counted as the heir's. A retired key had one such message for each lane of each link.
`TestAWordThatOutlastsItsLinkIsForgottenIfItsKeyIsRetired`, in replica, holds up a report of progress on a real link, and failed before this fix.

To wait for the handlers while a link is ended could deadlock, since the scheduler changes links under the lock that its own handler takes. So nothing waits.
The transport looks at the link again when a handler has returned. If it has ended, and its key is retired, that same goroutine has the peer forgotten once more. If it has not, the registrar's forgetting is still to come.

The cost is one look at a context for each message. What the heir has said by then is forgotten too, and is sent again unasked. A link that ends while its key keeps the seat has nothing forgotten, which the test also shows.

Such a message still counted from when its handler noted it until the second forgetting. That was enough for a lasting decision: see [peers-retired-word-for-a-moment](peers-retired-word-for-a-moment.md).

With this fix, `TestWorkersFollowAHandover`, `TestSeatsChangeHandsAndReservationsSurvive` and `TestRetiredKeysSignInVain` passed.

### The attempt to break the second forgetting

A second reader found no fault, and changed no code.

**By test:**

- `TestAWordThatOutlastsItsLinkIsForgottenIfItsKeyIsRetired` fails if `AfterLate` is not set, and fails in its other case if the key is not compared.
- In a test that was not kept, a key flooded two lanes of a real link into a slow handler, before and after its handover. It was forgotten three times: once by the registrar, and once for each lane.
  It was then linked as the outgoing validator and cut off four times, while over 500 of its messages were heard. Nothing more was forgotten, and none of its reports counted. All five runs passed under the race detector.

**By reading:**

- **Deadlock.** The forgetting begins when the handler has returned and released its locks. It takes the meter's lock and then the scheduler's, never both, and the log's part does not wait.
  The reader still holds its lane, but the ending of a link does not wait for that.
- **Races.** The list of those who forget is complete before the links start, and each entry was already safe beside the handlers.
- **Forgetting the heir over and over.** An ended link delivers nothing more, and the router and the registrar link a seat only to the latest key that they know.
  To forget the heir's routes may end the links to its workers, but those have the present key, so nothing follows from them. The heir's status and routes come again unasked.
- **The outgoing validator** has a number beyond the seats, and is never forgotten in this way.
- **Stand-ins for the links,** with the `long` tag too. Only `newRegistrar` calls `AfterLate`, straight after `Handle`, so only a stand-in with a `Handle` of its own could newly meet a nil interface.
  Four of those have an empty `AfterLate`, and the rest wrap real links. The adversary's twin has a transport of its own, so none is set twice.
