# 95 Marks that outlast a folder, a number or a recovery

## The problem

A gateway's restored folder, a repeated revocation and a joined point each guessed at a past that nothing recorded. The options below were reasoned, unless a commit is named.

## What a restored folder has forgotten

The manual has a firm send its day again. Each instruction then looks new.

| option | verdict |
| --- | --- |
| Tell the gateway that it is restored | Rejected. A default must be safe, and a lost folder is replaced without a word. |
| A mark on a ledger for every instruction | Rejected. It would spend the firm's quota, and have intake wait for a ledger. |
| Send old rows again, to see whether they are acknowledged | Rejected for new references. 10,000 releases would spend 20,000 retries. A probe with a future version could be kept, and lift a later veto. |
| **Name each row after its instruction, and read by that name** | Chosen, for vetoes and modifications. |

A revocation has no name, and a refusal at the door has no row. Both are rare, so they got the mark on a ledger. A revocation has [since had a note](bugs/replayed-mandate-undoes-revocation.md).

## Notes

That left [all that has no row and no ledger](bugs/replay-of-what-left-no-trace.md).

| option | verdict |
| --- | --- |
| Withdraw or veto the refused row itself (30114e9c) | Failed. A side's name has no terms, and a trade's has no reference, so each [kept out](bugs/barred-side-blocks-its-correction.md) [a correction](bugs/rebooked-trade-called-cancelled.md). |
| A mark on a ledger | Rejected. A venue has no account, and intake would wait for a ledger. |
| Note each word that finds nothing | Rejected. Its repeat must still reach a trade that another desk has made since. |
| Note each trade that is signed | Rejected. It would double the rows, and use up the room for vetoes. So a veto that the folder does not know of [takes a second instruction](bugs/replay-lifts-another-desks-veto.md). |
| A new kind of row | Not needed. |
| **The veto of a made-up trade, whose id is the hash of the fact** | Chosen. It is kept as long as its trade date, is read in bulk, and has its own limit. |

The later instruction notes that it has outdone an earlier word, so no note is left unless there is something to protect. A note is in the folder from the commit that causes it.
Its call leaves it, or else the gateway does so later, and again after a recovery of the council. At first only a refusal waited for its note, so that a hold was called saved once it was. That [lost notes with the folder](bugs/note-lost-with-its-folder.md), and now all wait.

## Barring a mandate

| option | verdict |
| --- | --- |
| Give the standing limits again (in b7b4bbce) | It could not be told from a later mandate, and one caller had a mandate signed. |
| The same, with a signed mark | It still signs limits. |
| **A row that only skips the number** | Chosen. 0856bba's SDK sees the same limits under a higher number. |

## Points

| option | verdict |
| --- | --- |
| Batches' numbers leap | The wait ends, but a join still hides the loss. |
| A mark that falls with each recovery | Points that are stored already lack it, and 0856bba refuses a new name. |
| **Leading zeros after a recovery** | Chosen. No point changes before a recovery, and every release reads the same counts. |

## Did the veto cost a promise?

No. Promises 2, 6 and 7, and those about cancelling, all begin with the acknowledgement, and no proviso affects a saved trade. A veto is a provisional refusal, after whose end the same bytes are saved.
0856bba did not promise that a signed trade would be saved: a new key, a suspension or a passing date could keep it out. But a signer could not then do so alone and at once. To take that away again would let a trade settle that a gateway has called cancelled.

## Leads that were no bugs

| lead | why |
| --- | --- |
| A payment's tag lets an authority confirm a guess at its payer and id | True, as [entry 91](91-traces.md) says. Tags go only to the council, from which no secrecy was promised, and which sees both balances change. A recovered ledger must work a tag out from the payment alone. |
| A margin that is sent again after a restore | The council answers an id once. `TestAReplayAfterARestoreDoesNothingNew` shows it. |
| The signer pairs a key's halves by label | It verifies a signature before it serves, and its clients verify each. |
| An update of the list of currencies could refuse a genesis | A test pins that list. |
| The SDK's repeat of an overtaken change adds a version | It must, to end its first try. A hold that then yields says so. |
| `obligation` calls a conflicting side pending | It now compares the row's reference too. |
| A repeat says `signed` where `Find` says `refused` | Both are true: it is signed, and other terms have been saved. |

Only the second was run. A gateway now also refuses a folder on CephFS, GFS2, OCFS2 or Lustre. FUSE and 9p do not tell whether another host shares them, and containers use them for local disks.

## Names that have changed

8dc292b6 changed the names of modifications and of refused messages, and moved a revocation's mark to the council. A gateway does not look for those that an earlier commit of version 3 has left, so what they guarded can act again after such an upgrade. The eleventh hunt showed that. 0856bba leaves none of them, and version 3 was not yet frozen.
