# 25. Reviews

## Governance and handovers

Somebody who wrote none of it read motions, editions, handovers and cancellation against the promises. Each of the first four
findings was shown by a test that failed on the code as it was.

| found | shown by | now |
| --- | --- | --- |
| **Two replacements could stall a ledger for good.** Changes that fell due together were handed over about 120 ms apart. A log has one guest, so with the first holder dead and the second retired, two voters were left. If the first newcomer was up it passed votes on by accident, and two handovers took 80 s. | faults: `TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst` | An authority signs a group's next handover only once a quorum of that group is ready, and past the last. It no longer signs one on request. |
| **The council could get any number of handovers ahead of a ledger's log.** At three, retired keys and two liars are a quorum there, and a lying replica could propose their instruction. The test shows the lag, not the forgery. | faults: `TestTheCouncilChangesNoFasterThanTheLedgersFollow` | The council's next handover also waits for both ledgers' logs. |
| **One liar could dismiss a retired node** whose vote was still needed, and then fall silent. | group: `TestARetiredNodeDoesNotStopOnOnePeersWord` | It takes more peers than could be lying. |
| **Halt, suspend a defaulter, resume: its waiting trades settled.** So did a thief's, in the cycle whose cut suspended its victim. | council: `TestASuspensionStopsAllThatWaitsInAHalt`, `TestASuspensionSparesOnlyTheAttemptUnderWay` | Each attempt heeds every suspension and delisting so far. |

The last gives up something that [journal 20](../20-governance.md) had wanted: an outcome now depends on whether its attempt was made before
the amendment. That is still a function of the log. The snapshot names the edition of the attempt under way, so a restored council leaves out
the same. Any of the three rounds may lose obligations, for the cover of more is enough for fewer. The simulator's model follows the
rule, and 3,000 governed seeds pass. It does not ask that everything funded settles in a cycle whose book shrank between two attempts.

Two other ways to pace handovers lost. To wait for the newcomer itself blocks the queue for ever if it never comes, since its own
replacement is behind. A step that a ledger takes only in the new epoch would be proof and not hearsay, but holds up settlement while it waits.

The liar `coup` forges ballots, handovers and notices. It found nothing.

### Not fixed

- The pacing and the dismissal rest on notices, which are sent in the clear. Whoever can forge several peers' traffic can undo both, and
  liars count towards the quorum that the pacing asks for. It guards against haste, and is no part of the fault budget.
  (Since then notices are signed: [known-inventory-notices](../bugs/known-inventory-notices.md).)
- "Ready" does not include retired history. Seats that are replaced in quick succession can lose it, as can wipes. Keep the old archive folders.
  (Since then `status`, an alert and `korvane may-destroy` tell of it: [journal 33](../33-readiness.md).)
- A testimony is verified under the epoch that it names, so five keys of a past council can forge one even for a reader who knows every handover.
  Only destroying retired keys prevents that. (Since then such a reader cannot be fooled: [journal 31](../31-proofs.md).)
- A cancellation that is saved during a halt loses to the waiting cycle that has its obligation. That is promise B1, but may surprise.
- A new key alone does not strike what the old one has saved. A suspension does.
- An eve names no schedule. If a longer cycle is enacted just after a long outage, an eve of the old schedule may be far ahead, and
  no survey is made until then. That can cost an attempt, and no answer. This was read, and not tested. It was real: see [journal 29](../29-clocks.md).

## Workers, long items, retention and netting

Somebody who wrote none of it read what was added for scale against the promises.

| found | shown by | now |
| --- | --- | --- |
| **A batch that was stored before its shard moved could stop all settlement for good.** Peers ask only the holder. It takes no liar: if all workers fall silent for two seconds, those who stand by store batches, and hand the shard back before these are fetched. | faults: `TestABatchIsFoundWhereItsShardUsedToBe` plants such batches. Before the fix the logs went on to height 6,552, and the shards stayed below 200. | A holder whose peers cannot help asks its authority's other processes. |
| **The word that five have a batch was good for ever,** so a liar could keep it until three honest disks had been replaced. | intake: `TestABatchThatIsHeldBackLapses`, written with the fix | A batch names its cycle, and a shard ignores it, unfetched, after a cut that is a minute or more later by the schedule. Witnesses refuse a cycle that is far ahead. |
| **A worker that woke from a pause took its shard back at once, and answered from before the pause.** It had never heard that it was replaced. Five of them could call an acknowledged obligation unknown. | faults: `TestAWorkerThatWakesKnowsWhatWasAcknowledgedMeanwhile`. Its authority had come to batch 549, and it answered as of 74. | A worker answers only while it cannot have been taken for dead. After any longer silence it catches up like a newcomer. |
| **After a jump, retired history was not fetched for up to a day,** unless the process had just started. That is always so for a shard that stood by. | group: `TestRetiredHistoryIsFetchedSoonAfterAJump`, written with the fix | A jump begins a round. The guide to workers says to wait for it. |
| **In a planned move, the new holder could call unknown what the old one had just signed.** | reading; group: `TestAWorkerIsLevelOnlyWithWhatItsCouncilProcessHasNow`, written with the fix | Before it says `UNKNOWN`, a holder asks how far its authority's log is, and waits until the shard is there. |

To have a moved shard bring its unordered batches along was the other way. It does nothing for a disk that is replaced, and a crash cannot
bring anything. To lapse by height would need no schedule, but on a quiet network a few thousand blocks are days. To lapse after a number of cycles
would starve intake where cycles are short and the machine is slow, hence the minute. A batch that lapses costs its members a retry. While
overdue cuts are made up after a long outage, 32 at a time, many may.

Netting had been tested for its promises only on books too small for the lanes and the sweep. Sixty books of a quarter of a million, with
amounts up to 2^63-1, kept every promise, and gave the same fit on one core in one list as on several in random pieces. Six are now a test.
Reading found nothing wrong in the council's outcomes and funds, the ledgers' books, long items, or the horizon.

### Not fixed

These were only read at the time. All four have since been tested; [journal 33](../33-readiness.md) has the details.

| read | what became of it |
| --- | --- |
| A council process that returns after more days than are remembered, with cycles in its own log that it has yet to net, is refused their terms by its peers. It waits until one of its own processes holds each shard. | Real, and fixed: peers serve archived cycles, on one core kept for that. faults: `TestACouncilProcessNetsArchivedCyclesWithoutItsWorkers` |
| The batches of a process that is stopped cannot be found, though its disk is sound. If it was the last to have one, start it again. | Real, and it still stalls until that process is started. It is no longer silent, and cannot be made final by following the runbook: every authority says that it is behind, and the disk may not be destroyed. faults: `TestTheDiskOfAStoppedWorkerIsKeptWhileItsBatchIsNeeded` |
| Nothing makes an operator wait before a disk is given up, either for batches to lapse or for retired history. | `korvane may-destroy disk` waits for both, and `status` and an alert tell of missing history. An operator can still delete a folder without asking. faults: `TestNoDiskIsGivenUpWhileANodeLacksArchivedHistory` |
| The simulator's runs are shorter than a minute, so no batch lapses in them. | A kind of run now holds batches back to either side of their lapse. It found no stall. sim: `TestSeedsWithLapsingBatches` |

## What members, strangers and auditors can reach

Somebody who wrote none of it read the feed, funding, statements, proofs, export and audit, forwarding to workers, passes, metrics,
the console and key files. Each finding has a test that fails without its fix. For the feed and the statements' cores that was seen by
taking the fix out again, and for the rest on the code as it was.

| found | shown by | now |
| --- | --- | --- |
| **An export passed under another genesis.** The genesis hash in a tape's header was the one thing that nobody signed. With those 32 bytes changed, a history passed for a network with the same name and keys, and other rules. | audit: `TestATapeCannotBeRelabelledForAnotherGenesis` | An anchor's root covers the genesis hash. |
| **Members could keep operators from voting**, even on their own suspension. A member was refused only inside the operators' gate, and a refusal that is never read keeps its place. Twelve filled it. | hostile: `TestMembersCannotCrowdOutOperators` | They are refused before they take room. |
| **Anybody could put a formula in a member's CSV**, as the id of a transfer of one cent. | statement: `TestNobodyCanPutAFormulaInAnothersStatement` | Such text gets an apostrophe, which can be taken off exactly. |
| **One member could hold a replica's core for statements** for as long as its own history took to add up, even after hanging up. It chooses how long that is. | ledgernode: `TestALongHistoryHoldsUpNobodyElsesStatement` | Readers take turns record by record, and stop when the caller goes. |
| **One member could have 32 cycles indexed at once.** All who read the present cycle share one place in the line for the feed's cores, and it had 32, and as many files that could not be dropped. | authority: `TestOneMemberCannotHaveManyCyclesIndexedAtOnce` | A process reads two pages at a time for a member. |
| **512 idle connections shut the console**, with no login. The metrics' port, with its probes, had the same limit at 64. | console: `TestIdleConnectionsKeepNobodyOut` | Both always accept, and close the oldest of the address that has the most. |
| **A dozen addresses could stop every login**, by using up the tries that all share. | console: `TestACrowdCannotShutOutAUsersOwnMachine` | A user's last address does not draw on those. |

Statements' files are now for their owner alone, as their folder was.

Nothing was found in: who may read a feed, a statement, a conclusion or a tape; the SDK's counting of pages; the amounts in ISO 20022 messages;
the console's CSRF checks, its building of elements from text, and its demo controls; metrics' labels; and the permissions of keys. That was by reading.

### Not fixed

- **A network's id covers its name and its nodes' and issuers' keys, but not its origin, rules or members.** Two networks made from the same
  descriptions under one name take each other's orders, certificates and testimonies. The runbook now says never to do that. Nothing enforces it.
  (Since then the id covers the whole genesis but its addresses.)
- The feed's cache is bounded for each shard, at 2 GB or the last few cycles, and not for a process. A member that reads old cycles in
  turn can push out an index that others then need again, and batches are read from disk even near a cut-off. None of this was measured.
- Statuses and feeds fetch a cycle's exceptions one list at a time. A slow archive folder, read for one member's feed, delays the first status of a new cycle. (Since fixed: [days-1](../bugs/days-1.md).)
- A file of trades is written exactly, formulas and all, since it is signed and read back. So are the answers to one. Check a counterparty's with `korvane countersign`, not a spreadsheet.
- A shortfall tells a member how much its counterparty lacked. Under the "member" rule that may be of a security that they never traded. (Since then only the short party is told: promise 11.)
- A worker counts its council process's connection as that of the first member whose call came over it. If that member opens thousands more, it is closed, and the calls on it must be sent again.
  (Since fixed: [known-inventory-council-connection](../bugs/known-inventory-council-connection.md).)
- The console reads its file of users whatever its permissions. (Since fixed: [known-console-users](../bugs/known-console-users.md).) After a restart, or from a new address, a crowd can still keep a user from logging in.

## The tools and the documents

Somebody who had not seen the code wrote [the Node.js client](../../examples/node) from PROTOCOL.md, the schema and the vectors. It settled
a trade at its first run, and later one after a handover. The page had not said how the JSON looks, in what order to make the calls, or how a
certificate is tied to its cycle, and it now does. They then followed the README and the runbook by hand, with nine operators' folders.

| found | now |
| --- | --- |
| After a seat changed hands, `korvane evidence` asked the old holder, and never the new. | It asks again whenever an answer tells of a handover. |
| After a seat changed hands, `korvane up` waited for the old holder, and was never ready. | It leaves that node down. |
| `korvane roster --save` wrote a genesis that only its owner could read, and so not a node's user. | Anyone can read it. |
| The runbook gave a newcomer no `--data`, which put its data where the systemd unit forbids writing. | It does. |
| Exit code 5 was a warning from `status`, and "may have been saved" from the rest. | There is one table, and the warning is 7. |
| A worker's settings had to be written by hand, and nothing said which build was installed. | `korvane join --worker`, and `korvane --version`. |

The demo was run from fresh clones with empty build and module caches, once each, while other work kept the machine at a load of 230 to 360.

| | download and build | the demo | worst finality |
| --- | --- | --- | --- |
| as root, 32 cores | 42 s | 26 s | 242 ms |
| as an ordinary user, 32 cores | 39 s | 27 s | 202 ms |
| as root, pinned to two cores | 120 s | 55 s | 435 ms |
