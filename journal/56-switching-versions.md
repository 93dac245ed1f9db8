# Switching the protocol version

## The problem

At 49ec826 any change to a rule or a format needed a new genesis. The obvious cure is a motion that sets a version. Reading 49ec826 showed why that alone is unsafe:

- `Load` calls a ballot that it cannot parse a forgery, ends that block's ballots, and carries on. An old authority takes the cut under the old rules, and signs other instructions than the new ones.
- An old ledger drops an instruction with an unknown amendment, and so every later one. Its locks stay.
- An old worker signs with its authority's key.
- A missing `owner` was rewritten with the program's own format, whatever the folder held.

The options below were reasoned from the code, and only the chosen ones were built. None is on a path whose speed matters, so there are no timings.

## Where the approvals are counted

| option | why not |
| --- | --- |
| Ordinary ballots in the log | The first one parts new authorities from old: their snapshots differ, and so does the fate of the block's later ballots. One operator could do that to a mixed network. |
| An ordinary motion whose note names the version | Old nodes would enact it without switching, and nothing would stop them. |
| Files of signatures that operators pass round | Safe, but the commands would be other than for any other motion. |
| **Outside the log, at each authority** | Chosen. Approvals prove themselves, so authorities need not agree. Five keep each on disk, and pass them on. The SDK adds up what five tell it. |

`GetMotions` needs five equal answers. Petitions are in a field of their own for that reason: an operator who gave each authority other petitions could otherwise have kept everybody from listing, and so from approving, the motion that replaces it.

## Where the switch is checked

The first thought was to check all of it in the governance state machine. That fails: `Load` ends the stream at a forgery, while the state machine only ignores some bad ballots, so a later ballot in the block would count at new nodes and not at old.
To check all of it in `Load` fails too, since `Load` is given the node's latest configuration version, and the operators' keys depend on that.

So `Load` checks the readiness, which depends only on the block's epoch. The state machine checks the approvals. If the switch does not count there, it ends the block's ballots, and not its mandates, just as a forgery does.
`TestAnythingShortOfASwitchIsAForgery` compares the snapshots.

## Workers

A council process lists its workers from their reports, so the list is empty after a restart, and a worker that was down is not in it. Asking each known worker therefore proves nothing about one that comes back with the old release.
The guard is where a worker gets its blocks. A request names the worker's versions, a reply names the folder's, and a council process whose folder is raised refuses a request that names none. Readiness waits for the known workers as well, but safety does not rest on that list.

## Nodes that are left behind

| when they are cut off | |
| --- | --- |
| At signing readiness | Two motions could cut off four authorities, and a motion that lapses would have cost availability for a day. |
| At the cut | An old authority decides that very block, and signs an instruction without the amendment. That is evidence against an honest operator. |
| **When the log counts the switch** | Chosen, with only one switch counted at a time. Ledgers and workers follow at the amendment. |

They come back by `replace-node`. To let the same keys return was considered. But such a folder may have a checkpoint that treats the switch as a forgery, no peer can see whether it was emptied, and its key may have signed by the old rules.

## A lost label

Refusing every folder without `owner` would break `TestDamagedFiles`, in which a node recovers from damage to all its files at once. A second copy in a file fails that test too. So the format is also the name of an empty folder.
A folder with data and with neither is refused.

## What remains

49ec826 cannot be taught to stop. If it is started on an empty folder after the switch, and the log still begins before that, it replays the switch as a forgery. It is then one faulty node.

## The attempt to break it

A second reader held the change against each of its promises. Each finding but the last two had a test that failed first.

| finding | fix |
| --- | --- |
| A switch that had counted could still end without effect: an older `replace-operator` at the same cut took one of its five approvals, or a repair of the schedule made it lapse. The nodes that it had cut off were then heard again, at version 1 and with another state. | It is enacted first at the cut, and does not lapse. Keeping them cut off after a void switch was the other way, but that spends the fault budget for nothing. `TestASwitchThatHasCountedIsEnactedWhateverElseIs` |
| A node that had been voted in, and still awaited its handover, got its seat after the switch had counted on its predecessor's readiness. It may rightly have run 49ec826. | No switch counts while a handover is due. `TestASwitchWaitsForANodeThatHasBeenVotedIn` |
| A council process that was emptied after it had signed readiness kept format 19 until the cut. It gave the switch, and the cut, to a worker of 49ec826, and its own checkpoints had the switch. | Its folder is raised when the switch counts, and before a worker gets the block. `TestAFolderThatIsEmptiedJustBeforeASwitchIsRaisedAgain` |
| The audit called a history "not sound" if its version or its format was a later one. | It gives no verdict, and exits with 1. `TestAHistoryOfALaterReleaseGetsNoVerdict` |
| Two lying authorities could show a petition as open for good, once fewer than three of those asked remembered its end. | Without three who agree, the SDK goes by the motion. `TestTwoAuthoritiesCannotMisstateAPetition` |
| By reading: the lookahead's stop at an unknown version was a panic, which the API's server swallows. Later views went on by the old rules, and could seal a wrong amendment. | It stops the node. |
| By reading: a peer could forward a lapsed switch again and again, and each copy put off the ballots behind it in a block. | Nodes take none that has lapsed, nor any while one has counted. |

What held:

- Fewer than five operators cannot close any folder. Each path to `Raise` has five verified approvals behind it, or the readiness of honest nodes that saw them.
- A hostile operator can keep 16 petitions at each authority. The worst list that a hostile authority can send, 784 ballots with the longest notes, took 70 to 110 ms of one goroutine, and only the latest list is read, every 200 ms.
- In one run by hand, under load, two authorities and a replica of each ledger went back to the real 49ec826 after four approvals, and were left behind. The switch came, nobody had evidence, all four were replaced while they still ran, and the audit passed.
- An emptied node still saves the peers' checkpoint a moment before it raises its folder. 49ec826 cannot restore that and stops, which is better than what it does on an empty folder.

What remains: the log runs ahead of the state machines, so if the cut follows the switch within a block or two, an authority that is left behind may get both, and sign an instruction by the old rules. That is one of the faults that it counts as.
A `replace-node` that is enacted at the switch's own cut, or later, is not checked either: the newcomer must run the new release.

The tests that the change had edited are as strict as before. They follow new names, and the ending of a worker's request.

## The attempt to break those fixes

A third reader gave tests to two fixes that had none. Each was incomplete, and its test failed first.

| finding | fix |
| --- | --- |
| The SDK learnt of a replaced operator only while the authorities still listed that motion. After that, a client with the genesis alone did not show the successor's petition, nor count its approval. | It refreshes whenever there is a petition. `TestAPetitionsApprovalsAreCheckedAgainstThePresentOperators` |
| The wait for a handover made one more kind of switch that cannot count, and peers could still forward that again and again. | Nodes take none while a handover is due. `TestASwitchThatCannotCountIsNotTakenFromAPeer` |

The rest held, by reading. No ordinary ballot can open a motion that sets the version, so none passes for a counted switch. Only a repair is enacted between the count and the cut, and it changes nothing that the switch needs.
Each `replace-node` gives exactly one handover, and the state machine takes the epoch from the block, so all copies agree on whether one is due.
