# What one message can cost

These are the estimates from before [the one scheduler](../66-one-scheduler.md), with the tests of each limit. [LIMITS.md](../../internal/COSTS.md) has the limits of today.

This section gives the most processor time, memory and disk that each kind of message can cost an honest node. It has a row for every call of the API,
every topic between nodes, and every kind of entry in a log. A message that is over a limit changes nothing, and a member is given a stable reason for it.
Where a limit still lets one party affect another, the row says so, and [Not promised](../../docs/RULEBOOK.md#not-promised) repeats it.

**The limits are constants in the code**, whose names are in brackets. **The costs are reasoned from the code, unless they are marked "measured".** The measured ones
come from a busy, shared host. Several times are worked out from one measurement, `BenchmarkVerifyAll`: one core takes 6.4 µs for each good signature in a large
batch, and 46 µs for each bad one. A row whose test is "none" has a limit in the code that no test drives to its end.

## The bounds on any one peer

A *peer* is another node, with all its workers and connections. These bounds hold whatever it sends, on top of the limits on each message.
An authority's own processes have one operator, so they are not rationed.

| resource | the most that one Byzantine peer can take | how it is held to that |
| --- | --- | --- |
| processor time | 1.5 cores (`PeerCores`), and a burst of 3 s. Urgent messages get 0.25 of a core, bulk messages 0.5, and calls 0.75, and each of the three can save up 1 s (`maxSaved`). | The [transport](../../internal/replica/transport/budget.go) charges the peer for the processor time of its messages' handlers, for its HTTP/2 frames and TLS key updates, and for the handshakes when we dial it. A peer that is over its budget waits, which holds up only its own messages. |
| memory | 600 MB more than a node that is not attacked | No single counter enforces this. It results from the limits below, which [count all its workers together](../../internal/replica/transport/room.go), and the test fails if a victim passes it. |
| disk | 64 MB more than a node that is not attacked, during one test run | The same. Over days a Byzantine authority can add more, as its [table](#from-an-authority-or-a-ledger-replica-about-its-own-work) says. |

In [test/byzantine/bounds_test.go](../../test/byzantine/bounds_test.go), a node with real keys repeats, inflates and withholds every kind of message. The tests are
`TestNoKindOfMessageTakesANodePastItsBounds`, `TestNoKindOfReplyKeepsANodeFromRebuildingWithinItsBounds` and `TestWithholdingEachKindInTurnChangesNothing`.

Measured in those tests, the worst victim used 14.0 s more processor time than its neighbour in 8.5 s, where 15.8 s is allowed. It used 269 MB more memory, and
under a megabyte more disk. Two costs lie outside the budget, and have bounds of their own in the tables below: TLS handshakes, which come before a peer is known,
and checking the members' rows that a peer forwards.
[The design journal](../34-worst-costs.md) has the runs.

## From anybody

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| Any call to the API, until its auth token is seen | 4 MiB (`MaxRequestBytes`), 30 s (`readTimeout`) and 4,112 parts (`maxParts`). 2,048 such connections (`maxUnauthenticatedConnections`). | One signature check for a token, and what the next row rations | 32 MiB for all such callers together (`unauthenticatedBytes`) | none | `TOO_LARGE` or `BAD_PASS`. The busiest address loses its oldest call or connection. | `TestANodeUnderSiegeStillServes` |
| TLS handshakes, and the frames and requests on an API connection | 500 turns a second for each port, with 2,000 saved (`TurnsPerSecond`, `SavedTurns`), which the addresses take in turn. A turn is one handshake, or 0.5 ms of frames at 4 µs each and 30 µs more for a request. A TLS key update, or another record that brings no plain text, counts up to 25 µs (`keyUpdateCost`). A call with a good auth token earns its connection 0.2 ms (`callCredit`). | A quarter of a core for each port, by those estimates. A ping took 1.3 µs and a handshake 0.7 ms, with the client's work (measured). Checking a bad token adds about 50 µs to its request. | none more | none | The connection is not read until its address has a turn. | `TestHandshakesWithTheAPIAreRationed`, `TestPingsToTheAPIAreRationed`, `TestKeyUpdatesOnAConnectionToTheAPIAreRationed`, `TestRecordsThatBringNoPlainTextAreCharged`, `TestAFloodFromOneAddressIsRationedAndDelaysNoOther` |
| `GetInfo`, `/readyz` | As in the first row | One pass over the archived days, the shards, and the members being refused. It never waits for a state machine. | a copy of the list of days | none | As in the first row | `TestStatusDoesNotCallAJammedIntakeWell` |
| `GetAmendments`, `GetHandovers`, `GetRoutes`, `GetEvidence` | As in the first row. An answer has at most 32 KiB and one more amendment (`amendmentsPage`), 1,024 handovers (`MaxHandovers`), one address for each shard, or 8 pieces of evidence against each node (`evidencePerSigner`). | Encoding the answer. `GetEvidence` also works out whom each piece names, and there is none while all nodes are honest. | The answer, which is not counted in `unauthenticatedBytes` | none | The answer is shorter. | `FuzzEndpoints` |
| A connection to the peer port | 512 may wait (`maxHandshakes`), each with 16 KiB (`maxHandshakeBytes`) and for 10 s (`admitTimeout`). Showing a peer's key takes two round trips of that time, and earns 10 s more. | One TLS handshake or enquiry each, which takes one of that port's turns | about 40 KB each | none | The oldest from the busiest address is closed. | `TestIdleUnauthenticatedClientsCannotKeepPeersOut`, `TestHandshakesWithThePeerPortAreRationed` |

## From a member

Each kind of call has a *limiter*, which bounds the rows in progress at one process. A call counts as at least 4 rows, and no caller may hold more than it
leaves for the others. While a league keeps a limiter full, a caller with less than an equal part may have one call wait in line, for 1.5 s (`maxQueueing`). If it is then
refused, it keeps its place for 30 s (`keepsPlace`). A small call, of a 256th of the limiter (`smallCalls`), does not wait. Such calls may add half to a limiter's size, and so to its memory.

**Calls that write**

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| Any call | 20 MiB of requests in progress for one member (`oneMemberBytes`), and 256 MiB for all (`allMembersBytes`). 8,192 connections for all. The one over which a council process passes calls to its worker is no member's. | decoding 4 MiB | As the limit. A node under siege peaked at 292 MB (measured). | none | `RETRY_LATER` for a member over its own limit. When all together are over theirs, the member with the most loses its oldest call. | `TestANodeUnderSiegeStillServes`, `TestALeagueCannotFillTheMemoryForRequests`, `TestAMemberCannotHaveTheCouncilsConnectionToAWorkerClosed` |
| A response that the member does not read | It counts against that member's quota in the limiter. All such responses may come to twice the limiter's size (`unsentFactor`). | none | about 80 MB for `Submit` | none | The member with the most loses its oldest response. A response is spared until others of the limiter's size have been made after it. | `TestAnswersThatAreNeverReadKeepNobodyElseOut`, `TestALeaguesUnreadAnswersCannotPushOutALongerOne` |
| `Submit` of new obligations or cancellations | 4,096 rows in a call (`MaxRows`), in a window of at most 32,768 (`maxWindow`) that shrinks while answers are slow. Twice the window may wait, for 1.5 s (`maxQueueing`). **The obligation limit:** a member can be a party to `obligation_limit` new obligations in a cycle, by default 30,000, and all members together to `obligation_total`, by default 240,000 (L1). An obligation has one cancellation. In a cycle a member can be a party to 80,000 of earlier cycles' obligations, and all members to 840,000. Each shard allows an equal part of all these. | Two signature checks a row at every authority, or 53 ms a call, in turns with other members. Then netting, below. | About 10 MB for the call and its answers. Each row's terms stay until it has an outcome, and each exception takes 64 bytes. | About 160 bytes a row for ever, or 220 with the longest trade id, and 11 bytes of index until its date is forgotten | `TOO_LARGE`, `RETRY_LATER`, or `OBLIGATION_LIMIT`, after which the row can be sent again in the next cycle. | `TestAFloodStarvesNobody`, `TestALeagueThatFloodsGetsNoMoreThanAnybodyElseWhoWantsIt`, `TestAMemberOverItsLimitWaitsForTheNextCycle`, `TestTwoMembersCannotFillACycleOrTheHistory` |
| `Submit` of shaped trades | 16 parts a row (`MaxParts`). Each part counts against the obligation limit, but two members who have used none of it in a shard may make one trade there. | as for a new row, and then netting for each part | The terms of up to 65,536 obligations a call. A cancellation names each part. | a row, and two bytes more | `BAD_SHAPE`, or `OBLIGATION_LIMIT` for the whole trade | `TestEachPartCountsAgainstTheLimit` |
| `Submit` of dated trades | The obligation limit, and `dated_limit` open for each member, by default 50,000, and as many from each venue, which has 16 times that in all (D6). All members together have `dated_total`, by default 600,000, and so have all venues. At most 60 days. | Nothing for each one that waits, unless a cycle has a suspension, but each cycle goes through the lots: one for each page and date. One that fails is netted in every cycle: about 0.5 µs after the cut-off on four cores (measured), and more in a hostile book, as below. By default two members can have 170,000 obligations due in all. A cancellation rewrites at most 512 that wait. | About 20 bytes while it waits, and 240 when it falls due (measured) | About 30 bytes more than a plain one, and 20 again every `trade_days` while it waits. A distant last day adds about 60 bytes to the index for good. Up to 25 bytes for each change. | `DATED_LIMIT`, as the outcome of its first cycle | `TestAMemberHasOnlySoManyDatedObligationsOpen`, `BenchmarkDates` |
| `GetStatus` of dated trades | 4,096 rows in a call. One fetch at a time for each caller, of 32 pages (`trailsAtOnce`). | At most about 50 reads for each page, whatever the obligation's age | 32 pages of statuses | none | The caller waits its turn. | `TestTrailsAgreeWithTheExceptions` |
| `Submit` of sides | As for obligations. All members together have `side_total` unmatched, by default 200,000, and one sender a sixteenth of that. Each shard allows an equal part, and no sender over 32,768 (`MaxUnmatchedSides`). A sender has 256 amounts in one band (`queuesPerBand`). In a cycle it may leave as many unmatched as its obligation limit. A pair counts against both parties' limits. Retries and refusals spend the retry allowance. | One signature check. In the shard, measured: 10 µs to keep one, even after the longest search, and 28 µs to match it. About 1.5 µs at each checkpoint while it waits. Expiry is spread over later batches. | Up to about 1 KB for each that is unmatched, so 200 MB for the default total | About 900 bytes a pair (measured), and up to 300 in each checkpoint while a side waits | `SIDE_LIMIT`, or `OBLIGATION_LIMIT` | `TestASendersUnmatchedSidesAreLimited`, `TestAFloodThatExpiresIsDroppedALittleAtATime`, `BenchmarkSides` |
| `Submit` of withdrawals | One has an effect for each side. One for a side that has not come counts like a side that is left unmatched. A replay spends the retry allowance. | One signature check, and up to 75 µs in the shard (measured) | as for any call | A row, and a record of about 45 bytes until its date is archived | `OBLIGATION_LIMIT` | `TestSidesCannotFillTheDiskOrUseUpTheCounterpartysLimit` |
| `Submit` of requests to cancel | One has an effect for each saved trade, party and key. Others spend the retry allowance. | One signature check, and up to five look-ups | as for any call | A row, and a record of about 45 bytes for good | `NOT_SAVED`, or `RETRY_LIMIT` | `TestCancellingTakesARequestFromEachParty` |
| `Submit` of modifications | A member modifies 65,536 obligations in a cycle (`MaxModifications`), and all members 840,000 by default (L1). Each shard allows an equal part. Replays and refusals spend the retry allowance. | One signature check, the search for the trade, and one or two look-ups, however many versions it has. A new version takes three more, and about 2 log₂ n if the other party has made n since the sender's last. After the cut-off, one search and a place in a sort. For a trade that waits, the commit reads up to 512 others, once a cycle. A held obligation costs a cycle what a failing one does. Urgent marks cost nothing unless one is left out, and then at most 84 steps for each obligation of the book and a million more. | 24 bytes for each obligation until its cycle commits. After that the council keeps only the last conditions of an open one. | A row, and two records of about 60 bytes together, for good. About 12 bytes in each checkpoint while it waits for its date. | `MODIFICATION_LIMIT`, or `RETRY_LIMIT` | `TestAMemberModifiesOnlySoManyObligationsInACycle`, `TestTheCouncilKeepsNothingOfModificationsThatFindNothingOpen`, `TestHopelessMarksSpendOnlyTheirOwnersShare` |
| `Submit` of a venue's bundle | 4,096 trades, counting those left out (`MaxBundle`). **The venue's limit:** it can save so many obligations in a cycle as its motion says, and all venues together `obligation_total`, of which each shard allows an equal part. Retries and refusals spend its retry allowance. | One signature check, one more for each key that the venue has had if that fails, and five hashes for each trade. The authority that is called spends one more on each trade for each shard that the call spans. | as for any call | The trades without signatures, 99 bytes for the bundle, and at most 12 hashes for each trade that is kept | `VENUE_LIMIT`, which is no answer. Nothing is stored, and the trade is taken after the next cut. | `TestAShardCapsWhatAVenueSavesInACycle`, `TestBadBundlesAndMandatesAreRefusedAndHurtNobody` |
| A venue's trades that are over a mandate | The venue's limit | Measured: 0.22 µs each before the cut, and 15 ns each between the cut and the lock. So a thief who uses a whole limit of 70 million delays finality by about a second. | As for any obligation, and 8 bytes | a row, and an exception | They are rejected as `OVER_MANDATE`. | `BenchmarkMandates` |
| `SubmitMandates` | 1,024 in a call, in a limiter of their own, of which a caller may hold 2,048. A member can change each of its mandates 32 times a cycle (`MandateQuota`), and revoke it once more. There are at most 64 venues (`MaxVenues`). | One signature check in each process of each authority. A replay costs the called authority one check, and is not ordered. | 48 bytes a mandate in each shard and twice that in the council, and 48 for each change until its cycle settles | About 100 bytes a change in each shard's audit log and the council's, or 1 KB if it has a block to itself | `QUOTA_SPENT`, which is no answer, or `BAD_MANDATE_NUMBER` | `TestAMemberCanAlwaysRevoke`, `TestOnlyTheNextMandateIsTaken` |
| `Submit` of identities that share a short key in the index | Any number, since two members can search for them. All but the first are indexed by the whole identity. | Two lookups and two pages of batches for each row, however many share the key | as for new rows | The identity twice more, of which one copy is in the index | They are answered like any others. | `TestIdentitiesThatShareAShortKeyAreNeverConfused`, `TestEveryRowOfALongBatchIsFoundFromOnePage` |
| `Submit` of rows with bad signatures | The same size of call | 0.37 s a call, and 0.3 s more for each key that the parties have had replaced. Only the authority that is called pays it. A member can spoil one check of 1,024 pooled rows a minute (`apartFor`), or a few at once. | the call and its refusals | none | Each row is refused, and nothing is stored. | `TestBadRowsAreRefusedAndHurtNobody`, `TestSmallCallsAreCheckedTogetherButNotWithOneThatSpoiltACheck`, `TestOneMembersBadRowsDoNotMakeAnAuthoritySeemSlow` |
| `Submit` of no-op rows: retries, conflicts and refusals with proof | **The retry allowance:** 262,144 rows at each process (`maxAllowance`). It comes back at 10 a second (`allowancePerSecond`), and by one for each row that the caller saves. Once it is spent, a row that seems new is let in only once for its identity, and only within half of what its parties' obligation limit has left. Such a row may yet save nothing, as when it misses its time for acceptance, so no more are under way than the authority's budget could lose (`exemptPlaces`). | As for new rows, and each is compared with the saved row: one read of the index and one of 32 rows of a batch, about 20 µs on a busy host (measured). The shard does that on its one core. | as for new rows | 45 MB at once and then about 200 MB a day, through each process | `RETRY_LIMIT`, which is no answer. Members in league cannot spend another member's portion of the authority's budget, nor bring it to where its peers refuse its batches. | `TestALeagueCannotSpendAnotherMembersPortionOfNoOpRows`, `TestOnlyRowsThatSaveNothingSpendAnAllowance`, `TestRacingAnotherAuthorityCannotSpendTheBudgetOfNoOpRows`, `TestRacingTheObligationLimitCannotSpendTheBudgetOfNoOpRows`, `TestACancellationByAReplacedKeyIsNotPreviewedAsSaving` |
| A `Submit` that finds the queue full | The node reads its first kilobyte. It keeps one note for each refused member, and drops it 4 s after the last refusal (`refusalGap`). | one pass over the members that wait, and one map write | under 100 bytes a member | none | `RETRY_LATER`, with a time. One member alone never counts as an overload. | `TestACallWithNoChanceIsRefusedBeforeItIsRead`, `TestOneFloodingMemberIsNoOverload` |
| A false `backlog_ms` or `backlog_rows` in a `Submit` | It earns no larger share. | none | none | none | It shows in `status` and the console as the members' own account, and raises no alarm. | `TestAFalseBacklogWinsNoLargerShare` |
| The obligations of one cycle, as a book to net | Each of three attempts has 5 × 2^20 steps (`budgetPerBook`), 48 more for each account, and 896 + 20 log2 n more for each of n obligations. The deep search adds 2,400 for each of at most 262,144 (`maxCore`), and takes at most 4,096 of one pair of members (`mostPerPair`). An obligation may wait 16 times (`maxWaits`). Once the steps that all accounts share for exchanges are spent, an account has 64 for each debit (`ownFairShare`). In a large book it has 32, fewer from 4 million obligations on, and only its newest 4 million debits are looked at. | Measured, for each attempt: 1.2 s for 200,000 hostile obligations, and up to 1.7 s for a deep search of 40,000. Reasoned: the deep search never takes over 630 million steps of about 35 ns, or 22 s. | linear in the size of the book | One outcome for each excluded obligation, and a list of who spent the budget | An obligation that has spent its steps may be carried though it fits, and is at last rejected as `NETTING_BUDGET`. The cycle says so. No other obligation loses any steps. | `TestHostileBooksSpareOtherMembers`, `TestAFewMembersCannotStartTheDeepSearch`, `TestSearchForExpensiveBooks`, `TestStepsCountEveryLoop`, `FuzzBudget`, `TestAHostileBookSettlesAndCostsHonestMembersNothing` |
| The calls `Reserve` and `PlaceOrders`, whose rows follow | 1,024 rows (`MaxRequests`) and 2,048 postings (`MaxPostings`) in a call. A member may have 2,048 rows in progress, and hanging up frees none. The limiter of `PlaceOrders` has 8,192. `Reserve` has 4,096 for each ledger, and as many for calls that name both (`waitingRows`), because batches queue behind them for the log. A row keeps its room until its ledger has answered, or has said that a lock blocks it. 65,536 requests may await each ledger (`maxOpenRequests`). Past that, a call is let in only if none of its signers has more than an equal part of those 65,536 open there, so that a backlog of others' requests keeps no member out. | 47 ms for a call of bad signatures, on half of the cores. Good rows are checked again at every node. | under 2 MB | as in the next rows | `TOO_LARGE`, `RETRY_LATER` | `TestHangingUpFreesNoQuota`, `TestALedgerThatIsDownTakesNoRoomFromTheOther`, `TestTheLineForALedgerThatIsDownTakesNoRoomFromTheOther`, `TestALeaguesRequestsLeaveRoomInTheLogForBatches`, `TestAReplicaTakesAboutABlockOfALeaguesTransfers`, `TestOneLedgersBacklogDoesNotCountAgainstTheOther`, `TestABacklogKeepsOutOnlyThoseWithMoreThanAnEqualPart`, `TestABacklogThatOtherAuthoritiesOrderedKeepsNobodyOut` |
| Rows of those calls that share an id | A node submits one at a time for each signer and id. | One signature check each, at that node alone | one note for each row in the limiter | one row | The others get the first one's answer, or `ID_REUSED`. | `TestRowsThatShareAnIDAreNotAllOrdered` |
| A margin or a guarantee | A member may have made 4,096 that are open (`MaxReservations`). | One signature check, and one step at a ledger | About 400 bytes each, or 1.6 MB a member | as in the next row | `TOO_MANY_RESERVATIONS`, which is final for that id. The beneficiary's own limit is untouched. | `TestAMemberHasALimitOfOpenReservations`, `TestAThiefsReservationsAreLimitedListedAndReleased` |
| A reservation request that is recorded: a new one, or a refused one | 8,192 a cycle (`RequestQuota`). Draws and releases that succeed are free, since the reservations made bound them. | about 1 s a cycle | 8 bytes | At most about 1.2 KB each: 10 MB a cycle, or 2.8 GB a day | `QUOTA_SPENT`, which is no answer. Nothing is recorded, and the row is taken after the next cut. A replay of an answered row costs one look-up and no quota. | `TestRequestsOverTheQuotaLeaveNoRecordUntilTheNextCut`, `TestASpentQuotaIsToldAndHurtsNobodyElse` |
| A transfer, whether carried out or refused | 1,024 postings in one. A weight of 65,536 a cycle on each ledger (`TransferQuota`), which is 8,192 single transfers or 65,000 postings. | about 1 s a cycle | 16 bytes for each changed account, until a receipt reports it | About 250 bytes a posting with the longest names: 16 MB a cycle, or 4.7 GB a day | `QUOTA_SPENT`, until the ledger's next commit | `TestTransfersOverTheQuotaWaitForTheNextCycle`, `TestASpentQuotaIsToldAndHurtsNobodyElse` |
| A transfer that opens accounts for others | Each account that its payer has not paid before weighs 16 (`OpeningWeight`), so under 4,900 a cycle. None once the ledger has half of `MaxAccounts`. | as above | About 50 bytes each at a ledger replica and 16 at an authority: 0.3 MB a cycle | about 8 bytes each in a checkpoint, and a short record for good | `QUOTA_SPENT`. At the ledger's limit it is `TOO_MANY_ACCOUNTS`, which other members' first payments to an account then meet too. | `TestAMemberOpensFewAccountsInOneCycle`, `TestTransactionsOpenNoAccountsPastTheLimit` |

**Calls that read.** Only the feed's calls write anything to disk. A call that needs an archived day waits for it apart from all other calls, and fails with `NOT_READY` if any one
part of it takes over 5 s (`ArchivePatience`), or 10 s for a statement, or a minute for an export. It copies nothing into the data folder (`TestReadingThePastFillsNoDataFolder`).

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| `GetStatus` | 4,096 identities in a call. A member may have 32,768 in progress of the read limiter's 131,072, and one place in the queue for cycles that are not cached. | 8,192 searches of the index, each with one page of a batch, holding the shard's read lock for 64 at a time (`RowsPerView`). An open trade with n versions takes about 2 log₂ n look-ups more, in the caller's turn and without that lock. Of a cycle before the last four (`recentCycles`) it decodes only the pages of 512 positions that it needs, on one core that all members share. A carried trade is followed through 8 cycles (`walkedCycles`), and then by halving. | At most 262,144 exceptions at a time (`StretchRows`), at 80 bytes each, and a shared cache of 119 MiB under the default rules, and at most 640 (`keptOutcomes`) | reads | `TOO_LARGE`, `RETRY_LATER`; `NOT_A_PARTY` for a row | `TestAStatusCallHoldsOneCyclesOutcomesAtATime`, `TestAStatusOfAnOldCycleReadsOnlyItsPagesAndIsNotCached`, `TestBadCallsAreRefusedWhole` |
| `GetCycle`, `GetReservation`, also from an operator | Each counts as 256 rows in the read limiter. **A reader can have 200 old instructions signed again a second** (`attestationsPerSecond`), and 1,024 at once. | A few record reads under the council's read lock. Each old instruction costs every authority one signature. | about 1 kB for each attempt | reads | `RETRY_LATER`. After 1 s the answer comes without its certificate (`proofTimeout`). | `TestOneReaderCanHaveOnlySoManyInstructionsSignedAgain`, `TestBadCallsAreRefusedWhole`, `FuzzEndpoints` |
| `ListReservations` | 1,024 to a page (`ReservationsPerPage`). A call counts as 4,096 rows in the read limiter. | A few ms, to sort the makers and at most 9,216 reservations | 0.6 MB | none | `RETRY_LATER` | `TestAMembersReservationsAreListedInPages`, `TestAListOfReservationsIsConfirmed` |
| `GetStatus` of shaped trades | 65,536 parts in an answer. Until it is read, each four count as one more identity against the member's share (`partsPerRow`). | one search of a cycle's exceptions for each part | about 30 MB while the answer is built, and under 10 MB on the wire | reads | `RETRY_LATER` | `TestTheLargestStatusCallIsAnswered` |
| `GetOutcomeProof`, `GetRowProof` | Only a party may ask. 4 calls of one member at once (`proofsPerMember`), and 32 of all members, at each process. A call reads one batch of at most 4,096 rows (`MaxBatch`). | About 10 ms to parse and hash the batch, in turns with other members. Under 100 record reads, and 2 instructions signed again. | About 4 MiB a call. The answer is at most about 30 kB. | reads | `RETRY_LATER`, or `NOT_A_PARTY` | `TestTwoMembersCannotLearnAThirdsBalanceOrHaveItBlamed`, `TestBadCallsAreRefusedWhole` |
| `GetCommitProof`, also from an operator | It shares those 4 and 32 places. | Under 100 record reads, or 1 instruction signed again | a few kB | reads | `RETRY_LATER`. Cycle 0 is `MALFORMED`, and a cycle with no commit is `NOT_READY`. | `TestBadCallsAreRefusedWhole` |
| `GetOutcomes`, `GetUnsettled`, `GetLastBatch` | 32 calls, of which 2 read at once (`pagesAtOnce`). A page ends at 4,096 outcomes, 131,072 of the caller's rows, 1,024 batches, or 8 stretches of 262,144 obligations (`pageLimits`). An older cycle's stretch counts a quarter. | Indexing up to 32 stretches, at about 0.2 s each, in turns with other callers. That has a quarter of the cores, reading pages has another quarter, and both keep away from cut-offs. | 256 MiB of cache for the process (`cacheLimit`), one stretch for each core that indexes, and one stretch's exceptions for each page being read | Scratch files of 4 GiB for the process, and the stretches in use. A caller who reads old cycles can push out others' indexes, which are then made again. | `RETRY_LATER`, or a shorter page. A venue or an operator that asks for more than exceptions gets `NOT_A_PARTY`. | `TestAFirstPageNeedsOnlyTheStartOfItsCycle`, `TestOneMemberCannotHaveManyCyclesIndexedAtOnce`, `FuzzEndpoints` |
| `GetSides`, `ListSides` | 4,096 sides in a call, or 1,024 to a page (`SidesPerPage`), which count as so many rows in the read limiter | Two look-ups for each side. A page sorts the caller's counterparties, may count one counterparty's earlier sides in memory, and reads no disk. | About 2 MB for a response | up to two reads for each side | `RETRY_LATER`, or `TOO_LARGE` | `FuzzEndpoints`, `TestTwoAuthoritiesCanNeitherHideNorInventAllegements`; none for the limit |
| `GetMandates` | 4,096 mandates to a page. It counts as 4,096 rows in the read limiter, or as a small call if it asks only for the terms of one. All callers share one count of the open amounts, which fetches about 4 million obligations at most (`outlookRows`), and is followed by a pause of four times its length (`outlookRest`). | A fifth of the time of up to eight cores for all callers together, and encoding the page | 128 MB for all together, and a copy of the sums. That includes the kept chunks. It is room for 327,000 chunks at most, which a halt fills in 56 days with 20 shards, or in 4 days with 256 (`outlookBytes`). | Reads, if the council is behind. What a shard without a holder has saved comes from the peers, two chunks at a time (`peerChunksAtOnce`). Those of cycles that are cut are kept for the next count, and fetching them earns no pause. | `RETRY_LATER`, or an answer that says that it is incomplete | `TestBothSidesSeeWhatIsLeftOfAMandate`, `TestAMemberWhoKeepsAskingCannotHoldUpOthersOpenAmountsInALongHalt`, `TestAnOutlookIsBoundedHoweverManyShardsThereAre`, `TestTheKeptChunksAreBoundedThoughEveryOutlookFails`, `TestAnOutlookAndItsKeptChunksTake128MBAtMost`; none for the limiter |
| `GetOverruns` | Only for members. At most 256 batch numbers are decoded (`MaxShards`). It has a limiter of its own, with room for 1,024 calls (`overrunCalls`), of which one member may have 8. It shares the count of `GetMandates`. | Two `GetLastBatch` for each shard, and 50 more while shards are behind (`shardPauses`). Each counts against the caller only while it runs. A call waits up to 2 s for netting, or for a shard that is away (`overrunPatience`). | as for `GetMandates` | as for `GetMandates` | `RETRY_LATER`, `NOT_READY`, or an answer that leaves every new trade in doubt | `TestOverrunsWaitUntilEveryShardHasAllThatIsOlder`, `TestFundingIsAnsweredHoweverManyShardsThereAre`, `TestFundingIsAnsweredWhileThreeAuthoritiesEachLackAWorker`, `TestCallsThatWaitForOverrunsKeepNobodyOut`, `TestAListOfNumbersIsCountedBeforeItIsDecoded` |
| `GetPositions` | 4,160 asset names, and 256 calls at once. A call waits 1 s for the moment that it names. | Milliseconds under the ledger's read lock, to copy the caller's accounts and undo up to 16,384 blocks (`maxPastBlocks`) | about 200 bytes for each asset that the caller holds | none | `RETRY_LATER`, `NOT_READY`, `NOT_KEPT` | `TestBadCallsAreRefusedWhole`, `FuzzEndpoints` |
| `WatchVerdicts` | 128 streams for one member (`watchesPerMember`), of 8,192 | One record read for each stream and block, and for each verdict sent. A stream that is behind takes turns on the cores for reads. | about 16 kB a stream | reads | `RETRY_LATER` for a member over its own limit. When all the streams are taken, the member with the most loses its oldest. | `TestALeagueCannotFillTheStreamsOfVerdicts` |
| `GetMovements`, `GetBalances` | 8 statement calls of one member at once, of 1,024. A page ends at 3,072 changes (`pageChanges`) or 8,192 records (`pageSteps`). Balances read at most 64 cycles (`balanceCycles`). | It runs on an eighth of the cores, and yields between records. Other members' transfers to the caller lengthen it, within their quotas. | one page, or one member's accounts and 16 bytes for each security | reads | `RETRY_LATER`, or a shorter page | `FuzzEndpoints` |
| `GetFinality` | 4,096 cycles (`MaxRows`), within the same 8 calls | 8,192 record reads, on the same cores | 32 KB, and as much for the response | reads | `TOO_LARGE`, `RETRY_LATER` | `FuzzEndpoints`, `TestFinalityIsConfirmedPageByPage` |
| A transfer or a burn that waits for a cycle's lock | 1,024 postings for each member (`waitingPerMember`), and 8,192 in all beyond 8 for each (`waitingInAll`). Its call stays open for about 1 s (`maxLockWait`). | It is tried again once for each verdict, with no signature check. | The row, until it is decided | The row, in each checkpoint until then | It gets `WAITING_FOR_LOCK`, leaves no trace, and is taken later. | `TestAFullQueueRefusesNothingAndHurtsNobodyElse` |
| A reservation that waits for a cycle's lock | It is one of the member's 4,096. An instruction repeats at most 16,384 (`maxAskedAgain`), and one with a verdict at most 256 (`fewAskedAgain`). | One step at the ledger for each verdict | The request, until it is decided | One step and one result for each verdict | `TOO_MANY_RESERVATIONS`. The rest go in the next instructions. A cycle that is cut already waits for those. That takes about two round trips to the ledger, or one for each 16,384 if that is more, and so about 150 if 600 members all had full queues. No lock stands meanwhile, and requests that are ordered after the verdict add none. | `TestManyBlockedReservationsAreAllDecided`, `TestALongQueueGoesAheadOfTheNextLock`, `TestALongQueueHoldsUpTheNextLockForOnlyAFewRoundTrips`, `TestTheLongestQueueIsRepeatedInOrderAndInBoundedParts` |

## From an operator or an issuer

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| `CastBallot`, `GetMotions` | 32 calls at once, in a limiter that admits no member. An operator may have 16 motions open (`MaxOpen`), with its leftovers that would still be. Its motions that are not enacted may take 1 MiB at once (`allowanceBytes`), and about as much each day (`msPerByte`). | One signature check, and encoding the motions | the motions | Each ballot that is counted, in the council's audit log and in each shard's. For one operator's key that is 10 MB a day with 8 shards, and for two who approve each other's four times that. | `RETRY_LATER`, or the ballot is refused. A member gets `NOT_A_PARTY`. | `TestOnlyOperatorsVoteAndEachOnlyOnce`, `TestMembersCannotCrowdOutOperators`, `TestOneOperatorCannotLitterHistoryWithMotionsThatLapse`, `TestOnlyMotionsThatAreNotEnactedSpendTheirMoversAllowance`, `TestOneOperatorCannotSwellTheListOfMotionsWithLeftovers` |
| Those calls, or anybody's `GetAmendments`, while netting runs | The copy of governance that reads ahead is made at most once a block, and reads each block once, however many ask. | As much again as the council spends on that block's ballots, cuts and seals | one copy of governance, and one block | none | Callers queue for the one copy. | `TestReadsAndBallotsAreAnsweredWhileNettingIsHeldBack` |
| A ballot for a repair of the schedule | As any ballot. It has one change, and is only for the open cycle. | One signature check, and five for the fifth ballot | one motion status | one entry for each approval that counts | `MOTION_CLOSED` for a past cycle or an earlier count of repairs, `BAD_LAPSE` for a later one, and `MALFORMED` beside another change | `TestARepairCannotBeReplayedOrKeptForLater` |
| Five operators' release of reservations | 256 members (`MaxChanges`) with 4,096 reservations each | a certificate and a record for each | 34 bytes each, and 4,096 to an instruction (`maxReleases`) | about 200 bytes each | The motion is malformed. | `TestAMotionReleasesAThiefsReservationsToTheirOwner` |
| An issuer's mint or burn | 1,024 postings in one, and no account past 2^26 (`MaxAccounts`). A weight of 2^26 at once (`IssuerQuota`), so that it can load a market, and then 2^18 a cycle (`IssuerQuotaPerCycle`), which is 32,768 single deposits. | 4.6 µs a posting (measured with 10 million accounts) | 180 bytes an account, with the journal in memory (measured) | As for a transfer: 17 GB at once, and then 66 MB a cycle | `TOO_MANY_ACCOUNTS`, or `QUOTA_SPENT` | `TestTransactionsOpenNoAccountsPastTheLimit`, `TestAnIssuerOverItsQuotaWaitsForTheNextCycle` |
| `SignTape`, `ReadTape`, which export an audit log | 16 calls at once (`auditLogCalls`) | One signature, or reading the whole audit log as fast as the caller takes it, which is not rationed | 1 MiB (`auditLogMessage`) and one blob for each call | Reads, and it may fetch a missing blob, which it does not store | `RETRY_LATER`. A member gets `NOT_A_PARTY`. | `TestOneOperatorsCallsForAuditLogsKeepNoOtherOut` |
| `GetOverview`, `ListTimelines`, `GetExposure`, `ListShortfalls`, `FindObligation` | Only with that node's watch key. 32 overviews and 8 other calls at once, 64 cycles (`MaxTimelines`), and 4,096 reservations looked at (`maxLookedAt`). | `ListShortfalls` reads all of one cycle's exceptions, without the council's lock. | one entry for each short account | reads | `BAD_PASS`, `TOO_LARGE`, `RETRY_LATER` | none |

## From a peer

**Whatever the topic**

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| Connections | Two, urgent and bulk, for each of two processes with one key and worker number (`maxProcesses`). None once the key is retired. | one handshake each | On a bulk connection, 16 MiB of window (`connectionWindow`) and 128 streams (`maxStreams`) with 4 KiB of headers each. All its workers share 64 MiB of window (`workerWindows`), but that each connection has 128 KiB. The connections to them share as much again, for replies. It has 256 calls open in all (`maxServed`). | 100 lines in the log about links that break, and then one in 5 s (`breakLines`); one complaint in 10 s | The oldest connection is closed, and a further stream is refused. | `TestAPeerThatNamesManyWorkersStaysWithinItsMemory`, `TestRepliesThatAreStuckShareTheirNodesWindows`, `TestANodesWorkersShareItsOpenCalls`, `TestNewLinksBringANodeNoMoreOfTheLog`, `TestTwinsAreBothHeard`, `TestARetiredKeyLosesItsStreams` |
| HTTP/2's own frames, such as pings, and requests for unknown paths | Charged to the peer's budget for bulk messages, at 4 µs a frame and 30 µs more for a request, whichever side dialled | within that budget | none more | none | The connection is not read until the peer is within its budget. | `TestAPeerPaysForItsPings` |
| Any one-way message | 4 MiB (`MaxMessage`). Each connection has one being read or handled. Of those over 16 KiB, a peer has 8 on each lane (`maxLongMessages`). | Its handler's, within the peer's budget | 64 MiB for each peer, and 16 KiB for each connection | none | A longer one closes the connection. A ninth waits. | `TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes`, `TestTheServerRefusesWhatIsOverItsLimits`, `TestMalformedFrameCostsOnlyTheConnection`, `TestABudgetChargesForWorkAndNotForWaiting` |
| Not reading what it is sent | Queues of 32 MiB urgent and 128 MiB bulk (`queueBytes`) for all its workers together, whose bytes are shared with the copies for other peers | none | that much | none | Further messages to it are dropped. Once half is taken, each worker has an equal part, which shrinks with what is free. | `TestANodesWorkersShareItsQueues`, `TestWorkersThatStopOneAfterAnotherLeaveRoomForTheLast`, `TestSlowHandlerKeepsItsConnectionAndTheQueueIsBounded` |
| Any call | A request of 64 KiB (`MaxRequest`). For each peer and topic, 4 replies under way (`servingPerTopic`) and one second of serving each second. 256 MiB count as a second (`servedBytesPerSecond`), and a call as 0.1 ms (`callCharge`). | 0.75 cores over all topics (`callCores`) | four replies for each topic | reads | A longer request is refused. A further call waits, and costs nothing if it is cancelled. | `TestAbandonedCallsCannotPileUpAtThePeer`, `TestBytesServedToOneNodeAreRationed`, `TestCancellingACallStopsItsBytes` |
| Any reply to our call | The limit of its topic, and at most 64 MiB (`MaxReply`). 96 MiB unfinished from one peer (`maxReceiving`). It must come in full parts of 32 KiB, each within 20 s of the last (`stallTicks`). The next rows say when another peer is asked as well. | one hash of it | 96 MiB for each peer | none until it is checked | The call fails, and is cancelled. | `TestMalformedRepliesAreRefused`, `TestRepliesArriveWholeWithinTheCallersLimit`, `TestOneNodeCannotHaveUsHoldManyLongReplies`, `TestACallThatFallsBehindEnds` |
| A notice at its peer port, which says how far its log is | 8 MiB (`maxNotice`). It is signed for each enquiry, and only the seat's present holder is believed. | one hash and one signature check | that much | none | Only its handovers, which prove themselves, are taken. | `TestANoticeCannotBeChangedOrReplayedOnItsWay`, `TestOnlyASeatsHolderIsBelievedAboutItsLog` |
| Not reading while it replies | Our call returns when its context ends, whatever the connection does. | none | two goroutines and 64 KiB for each call, for 10 s more (`abandonTicks`) | none | The connection is closed. | `TestACallEndsWithItsContextAndItsConnectionSoonAfter`, `TestACallEndsThoughThePeerHasStoppedReading`, `TestACycleSettlesThoughAReplicaStopsReadingTheCallsForALongReceipt`, `TestAReplicaReturnsThoughAPeerStopsReadingItsCallForOffers` |
| An error in reply to our call | 2 KiB (`MaxError`) | about a millisecond | none | none | The call fails, and the error is not decoded. | `TestOnlyLongErrorsAreCutOff`, `TestAPeersRefusalsStayWithinItsProcessorTime` |
| Frames that make the HTTP/2 library write to the log | No frame of a type that a client has no use for. For other faults, libraries may write 10 lines, and then one in 10 s (`libraryLines`). | none | none | those lines | The connection is closed. | `TestFramesOfAnUnknownTypeCannotFillANodesLog`, `TestLibrariesCannotFloodTheLog` |
| A reply that is withheld, dripped or padded | Another peer is asked after one timeout of silence; or if the reply is under both 8 parts a timeout and a third of the median peer's rate; or, once that median is known, if all that the link carries is under both 32 parts a timeout and that third; or after 30 timeouts, whatever comes. The timeout is 100 ms for what a cycle waits for, 400 ms for blocks and 1 s for history, plus twice the usual latency. Once more peers than could be Byzantine have each taken 4 s over a reply, the line is thin. The timeout is then at least what the line needs for 2 MiB (`thinChunks`), but only while one of the peers that are being asked must be honest. | none | as above | none | The first good reply cancels the rest. A peer that was overtaken, took three times as long as the median of the others and 20 ms more, or sent more than one part of a useless reply, is asked last for 200 times the time that it wasted (`demotionFactor`), from a minute to two hours. | `TestOnlyAnHonestPeerCanShowALineToBeThin`, `TestAThinLineExcusesALiarOnlyForTheChunksThatItSends`, `TestTheSecondPeerThatPadsGainsNoMoreThanTheFirst`, `TestPeersThatAnswerTrulyButSlowlyAreAskedLast`, `TestPeersThatDripHoldAFetchOnlyBrieflyAndOnlyOnce`, `TestHonestPeersAreAskedAgainWhileAnotherDrips`, `TestAPeerThatDripsCannotKeepAFetchFromPeersWhoseLinksComeUpLater`, `TestAPeerThatDripsCannotKeepAFetchFromTheNodesOwnProcesses`, `TestChunksComeOnceOverAThinLinkAndDespitePeersThatDrip`, `TestPeersThatDripCannotHoldUpCatchingUp`, `TestACallForABlockThatDidNotExistHoldsUpNoOther` |

**One-way messages**

| message, and who may send it | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| `TopicLog`: a status, entries, a proposal, votes or a validator period, from the same group | 3.06 MiB each. Before it is decoded, a block must have at most 2,048 entries and 4 KiB of all else, and a commit 4 KiB (`maxBesideEntries`). For each peer, 16 MiB queued and 16 MiB held (`maxPeerWeight`), and twice 8 MiB in the pool (`maxShare`). | Decoding; one quorum's signatures for a proposal or a period; and the checks on 2,048 entries | 48 MiB for each peer | Each vote and proposal enters the write-ahead log once. | It is dropped. | `TestNoMessageSwellsWhenItIsDecoded`, `TestACommitOfEmptySignaturesTakesNoNodePastItsMemory`, `TestHostilePeer`, `TestCyclesSettleInAFlood` |
| `TopicLog`: a forged quorum of votes | **One is verified at each height for each peer.** After it, that peer has no other quorum verified at that height. | one quorum's signatures | none | none | It does not count as a quorum. | `TestAPeerThatForgesAQuorumHasNoOtherVerifiedAtThatHeight` |
| `TopicLog`: members' entries, forwarded | At most half of the bytes may be rows that have been answered (`mostlyAnswered`). The next row but one limits their amount. | One look-up and one signature check for each row within that allowance, one entry at a time for each peer. The peer's votes neither wait nor pay for that. | 3 MB waiting to be checked, and 8 MB of the pool | none | It is dropped. | `TestAPeerCannotFillThePoolWithOldTransactions`, `TestMembersRowsAreNotCheckedOnTheLinkOfTheirForwarder` |
| `TopicLog`: receipts and instructions, forwarded | One claim for each of 64 numbers. A receipt must be within its limit, or at most 2 past this node's instructions (`receiptsAhead`). | one attestation and one hash | within the same 8 MB | the log, until it is pruned | It is dropped. | `TestAPeerCannotForwardReceiptsThatNobodyAskedFor` |
| `TopicLog`: forwarded entries that no quorum has signed, which are members' rows, ballots and clock readings | Each peer has an allowance of 3 MB (`maxForwardAllowance`), and pays an item's length and 128 bytes. It comes back at 16 KB a second (`forwardBytesPerSecond`), and by every such item that has an effect, whoever had it ordered. | checking, and ordering, that much | as above | the log, until it is pruned | It is dropped, and counted in `korvane_refused_forwards`, with a line in the log once a minute. The peer can still propose it. | `TestAPeerCannotKeepBlocksFullOfEntriesWithNoEffect`, `TestAProposerThatOrdersCopiesFirstCannotSpendAForwardersAllowance`, `TestAnEntryThatNoPeerTakesIsOrderedInItsOwnersTurn` |
| `TopicShare`: a signature share, from any linked node | 1 MiB (`MaxEntry`), and 4,096 shares kept for each signer (`perSigner`) | One signature check, and hashing 1 MiB | those shares, and the inbox's window | evidence, once | It is dropped. | `TestAByzantineNodeCannotFillMemory` |
| `TopicWant`: a request for shares, from the same group or the group that they are for | 64 slots (`window`). Archived slots are read off the lane, for 16 of a peer's messages at a time (`recallsPerPeer`) and 1,024 slots a second (`recallsPerSecond`). A `TopicShare` about one counts too. | 64 reads and signatures | the urgent queue to that peer | reads | It is dropped. | `TestNoKindOfMessageTakesANodePastItsBounds`, `TestOnePeerCanHaveOnlySoManyArchivedSlotsSigned` |
| `TopicBatch`: a batch to store, from an authority | 2 MiB (`maxBatchBytes`). For each peer, 24 waiting, and 48 stored and in line for a core. | One hash on arrival, and then its rows' signatures, unless the log takes the batch first | 144 MiB for each peer, and the parsed rows of 48 | that peer's storage quota | It is dropped. | `TestAByzantineNodeCannotFillADisk`, `TestABatchWithAnEmptyBundleStopsNoAuthority` |
| `TopicHandovers`, from any linked node | Reading stops at the first false one. A handover is about 1 kB. | Decoding 4 MiB. Each handover takes 6 signature checks and one hash. | 4 MiB | A handover's bytes, if five authorities signed it | It is ignored. | `TestLearn` |
| `TopicPetitions`, and the call `TopicReadiness`, from an authority | 16 petitions for each operator. One list is kept for each peer, and read five times a second, up to the first forgery. | One signature check for each new approval, or seven and one signature for a call | one message for each peer | one sync for each turn that brings a new approval | It is dropped. | `TestPetitionsFollowTheRulesOfMotions` |
| `TopicRoutes`: where its shards are, from an authority | 255 workers | Decoding, and dialling the workers that it names | one table for each peer | none | It is dropped. | `TestByzantineWorkersChangeNothing` |
| `TopicProgress`: its last block and cycle, from the same group | 20 bytes. One is kept for each peer, and counts for 3 s (`progressLifetime`). | parsing 20 bytes | 40 bytes a peer, and at most 6,000 heights | none | It is dropped. A figure counts only if more peers report it than can be Byzantine, and a replay can only understate the sender's own progress. | `TestANodeKnowsWhenItIsBehind` |
| `TopicHeads`: marks to sign and shares, from the same group; deposits and answers, from another | 2 KiB (`maxMessage`). A peer's marks are looked at four times a second. A keeper's answer is asked for at most every 2 s (`askEvery`), and has 14 heads. | two signatures a look; one check for each share that was asked for; 98 checks an answer | 2 KiB a seat | two reads a look, and 14 an answer; one file, written once a second at most | Newer replaces older. A replayed head is in the history already. | `TestAFloodCostsOnlyAFewLooksAndSignatures` |

**Calls**

| call, and who may make it | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| `TopicLog`: decided blocks from a height on, or before it, from the same group or its outgoing validator | 256 blocks (`maxFetchBlocks`) and 1 MiB (`maxFetchBytes`), or one block, so at most 3.06 MiB | The server reads 3 MiB. The caller checks the votes on 256 blocks, with one call open to each peer. | 3 MiB | reads | The reply is shorter. Blocks that were not asked for are dropped before they are decoded. | `FuzzReceive`, `TestBlocksAfterAPrunedGapAreTakenHoweverLateTheyCome` |
| `TopicBlobs`, from the same group | 256 hashes (`blobsPerCall`). The reply stops after 2 MiB (`replyBytes`), so it is 50 MiB with the largest blob. It waits 200 ms for the archive folder (`coldStorageGlance`). | reading and hashing that much | Twice the reply. The process has 8 reads of the archive folder under way, and keeps 64 MiB of results that came late. | reads | The reply is shorter. | `TestAByzantineNodeCannotAskForEverythingAtOnce` |
| `TopicItems`: the manifests of an instruction or a receipt, from the same group or the group that it is for | One slot. The caller takes one chunk's length for each attested item. | reading those manifests | those manifests | reads | Other groups are refused. | `FuzzPeerTopics` |
| `TopicChunk`, from the same callers | One chunk of 1 MiB (`ChunkSize`) | reading the manifests and 1 MiB | 1 MiB | reads | It is refused. | `TestAReceiptLongerThanAnyMessageArrivesDespiteByzantineNodes` |
| `TopicOffers`: which checkpoints there are, from the same group | 3 offers. A height or a day counts only if more peers give the very same offer than could be Byzantine. The caller takes 1 KiB (`maxOffersBytes`), with one call open to each peer. A try waits 1 s, and a later answer counts in the next. | microseconds | under 1 KiB | none | The offer is not counted. | `TestOffersAreHeardHoweverDistantThePeers`, `TestANodeRebuildsAmongByzantineNodes` |
| `TopicCheckpoint`, from the same group | A manifest, or one chunk. The caller takes no more than the agreed size allows. | reading 1 MiB | 1 MiB | Two checkpoints of each state machine are kept for the caller (`loansPerPeer`), until 10 minutes after it last read them. | It is refused. A download that only so many peers still serve as could be Byzantine begins afresh after 10 minutes (`firstForsakenWait`), and each further one after twice as long. | `TestLiarsCannotKeepANodeDownloadingACheckpointThatOnlyTheyHave`, `TestACheckpointArrivesThoughNewOnesKeepFallingDue`, `TestAPeerKeepsOnlySoManyCheckpointsAndOnlyWhileItReads`, `TestALongCheckpointArrivesDespiteByzantineNodes` |
| `TopicHandovers`, from the same group | The handovers after one epoch. The caller takes 4 MiB, and stops at the first false one. | encoding them | their bytes | none | The call fails. | `TestNoKindOfMessageTakesANodePastItsBounds` |
| `TopicTerms`: part of a shard's contribution, from an authority | 65,536 rows (`MaxChunk`). The caller takes 90 bytes a row, or 32 bytes for a hash. | Encoding and hashing about 1 MB, on a quarter of the cores (`chunkCores`) | 4.6 MB | reads of the batches' rows without their signatures, unless the rows are among a shard's newest 65,536 | It is refused. | `TestAWrongShareIsNotBelieved` |
| `TopicTerms` for a cycle before the retention cut-off | The same rows. All peers together get one core for these (`archiveCore`). | one core | The chunk, and the four archived volumes that are cached anyway | Reads, and it may fetch a missing volume, which it does not store | The call waits its turn. | `TestACouncilProcessNetsArchivedCyclesWithoutItsWorkers` shows that it is served. `TestAFloodOfArchivedCyclesTakesOneCoreAndDelaysNoRecentCycle` |
| `TopicTail`, `TopicReport`, `TopicTerms`, `TopicOutcomes`, `TopicOwnBlobs`, `TopicKeepBlob`, and the messages `TopicSubmit`, `TopicBackfill`, `TopicBlame` and `TopicReport`, from the authority's own processes | 64 calls from each process (`maxCalls`), with requests of 4 MiB. A reply stops after 1 MiB of blocks (`stretchBytes`), or 262,144 outcomes (`StretchRows`). | not rationed | 64 replies | Reads. `TopicKeepBlob` stores a second copy of each batch that a worker has held unordered for 5 s (`heldBackAfter`). | Every other node is refused. | `FuzzPeerTopics` |

## From the proposer of a block

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| A block | 3 MB (`maxBlock`), and 2,047 entries with their maker's signature (`maxEntries`) | 0.33 s for 2,047 entries of five signatures each (measured). About twice that for long entries, which have two attestations. | The block, and what the next rows add | The log, until three checkpoints later. One is due every 16 MB (`checkpointLogBytes`), or 32 MB while the node is busy. 200 MB of junk left 57 MB (measured with no limit on waste). A node takes no more blocks while 512 MiB wait for one of its own state machines (`maxBacklog`), and keeps for a worker at most 262,144 more than its peers keep (`maxKeptBlocks`). | No honest node votes for it. | `TestABlockHasOnlySoManyEntries`, `TestNoVoteForABlockThatItsMakerHasNotSigned`, `TestNoPrevoteForANewBlockOfAMakerThatWastesTheLog`, `TestALogTakesNoMoreBlocksWhileItsReaderIsStuck`, `TestJunkIsNotKeptAndItsProposerIsReported` |
| A late block, or none | It costs the round's timeout. The first timeout at a height follows the slowest proposer after as many as may be Byzantine are set aside. It is at most 10 s (`maxRemembered`), and halves every 30 s (`halfLife`). | none | a few recorded delays | none | Byzantine proposers within the fault budget cannot raise the timeout. | `TestTimeoutsGrowAreRememberedAndDecay`, `TestRandomByzantineSchedulesEndWellWithinACycle` |
| Entries that name blobs: batches, and long instructions and receipts | Each is fetched once, and only if its state machine still wants it. Each stream brings in 32 MB in a block (`MaxStreamBlobBytes`), and the entry that crosses that. | reading and hashing those bytes | Those bytes for each stream, and twice a long entry's length while it is joined | Only the blobs of entries that had an effect are kept. | The entry is passed over, and ordered again. | `TestALongEntryIsFetchedOnceAndOnlyInItsTurn`, `TestABlockBringsInOnlySoManyBytes`, `TestARepeatedBatchCannotFillMemory` |
| Entries that are whole in the block: short instructions and receipts, cuts, balance checks, deadlines, retention cut-offs, renewals of the vote round, and amendments' seals | 1 MiB each (`MaxEntry`). Each needs a quorum's signatures, so a proposer cannot make one, and each has its effect once. | One attestation each, as in the first row | none more | The one copy that had an effect | A forged one is junk, and a later copy is stale. | `TestReplayedVoteOrReceipt`, `TestStaleEntriesAreNeitherKeptNorReported` |
| Members' entries: ledger transactions and reservation requests | 1,024 rows each. The first entry with a bad row ends them for that block. | 0.79 s for 3 MB of new, genuine transactions (measured), and at most 1,024 bad signatures | 110 MB allocated for that block (measured) | only the rows that used up an id | Old rows are dropped. Entries behind a bad row go back into the pool, and the block's maker is reported. | `TestOnlyTheRowsThatHadAnEffectAreKept`, `TestNothingCanBeKeptOutBehindOtherEntries` |
| Ballots | The first forged one ends them for that block. | One check for each key that the operator has had, and one for each new approval | none more | only the ballots that were counted | As for members' entries | `TestJunkIsReportedAndNotKept`, `TestAReplacedKeyIsNotJunk` |
| Entries of mandates | 1,024 each. The first with a bad mandate ends them, and the ballots, for that block. A peer forwards them within its allowance, and only if at least half could be taken. | One look-up for an old mandate, and one signature check in each process for a new one | about 3 KB of garbage for each that is taken, in each shard | only the mandates that were taken | As for members' entries | `TestAPeerCannotFillThePoolWithMandatesThatCannotBeTaken`, `TestNobodyButAVenueSendsItsTrades` |
| A handover | It must be alone in its block. | one attestation | none more | one small block, for ever | No honest node votes for the block. | `TestNoVoteForABlockThatItsMakerHasNotSigned` |
| Stale entries of any kind | the block's limits | their signatures, as in the first row | none more | none that is kept | They are ignored, and counted in `korvane_no_op_entries`. | `TestStaleEntriesAreNeitherKeptNorReported` |
| Junk: malformed, forged or doubled entries | The first forgery ends its stream for that block. | one failed check for each stream | none more | None that is kept, but one line of the process's log a minute for each proposer (`junkLogInterval`) | It is ignored, and the block's maker is reported. | `TestJunkIsReportedAndNotKept` |

## From an authority or a ledger replica, about its own work

The *origin* of a batch is the authority that made it.

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| Batches of no-op rows | Each origin has 2,097,152 rows at once (`noOpRowsAtOnce`), or 262,144 in each shard if that is more. They come back at 20 a second (`noOpRowsPerSecond`), and by one for each row saved. Batches under way may overdraw that by 64 MB, which must be repaid. | two signature checks for each row | as for any batch | About 160 bytes a row in full batches, and about 1 KB in batches of one | Nobody signs for that origin's batches. An honest origin answers no-op rows with `RETRY_LIMIT` 65,536 rows earlier (`noOpRowsReserve`). | `TestBatchesOfOldRowsCannotFillADisk`, `TestRowsThatSaveNothingSpendTheirOriginsBudget` |
| Batches that are never ordered | Each origin has a storage quota of 64 MB an hour (`storageQuotaBytes`, `forgiveAfter`), which is renewed by a restart. An authority's workers divide it, but each has at least 16 MB (`minStorageQuota`). After one bad row, its batches are checked before they are stored. | two signature checks for each row | 72 batches of 2 MB queued for each origin | Once half a quota has been forgiven, the origin's batches are kept apart, and deleted when the shard has cut the cycle with which they lapse. So one and a half quotas stay for each start. What a worker stores is also copied to its council process, which deletes all such copies in the same way. | The batch is not stored, and the node warns every 10 s. | `TestAByzantineNodeCannotFillADisk`, `TestABatchThatIsHeldBackOutlivesTheWorkerThatStoredIt`, `TestBatchesThatAreNeverOrderedDoNotPileUp`, `TestABatchIsDeletedOnlyOnceTheAuthoritysOwnShardIsPastIt` |
| A copy of an honest authority's batch, ordered first | Each obligation that it saves, and each side that it leaves unmatched, excuses one row at the honest authority, which is then not counted as a retry. | The honest origin reads its batch again, with one look-up for each row that saved nothing. | about 50 bytes for each excused row, while batches are under way | as for any batch of no-op rows | A further copy of the row spends its sender's allowance. So does a withdrawal, a modification, a request to cancel or the cancellation of an older trade, if the copy is ordered first. | `TestACopyOfABatchThatIsOrderedFirstMakesNoRetries`, `TestACopyOfASideThatIsOrderedFirstMakesNoRetry` |
| A vote to begin a new vote round | Honest authorities join at most once a second (`minRound`), and never when a cut is due or near. | One signature check for each share, and one small block a second | within the signer's 4,096 shares | About 35 MB a day in the council's audit log and in each shard's, against 0.6 MB when nobody asks | It waits for five votes. A vote for any round but the next is ignored and not kept. | `TestSavedVotesExpireWithTheirRound`, `TestSeedsWithWrongClocks` |
| A saved vote for a cut, a balance check or a retention cut-off | It counts only in its vote round: until its signer restarts, and for about a minute (`maxRound`) while no cut is overdue. | one check of five signatures | none | none | It is ignored, and not kept. | `TestWrongClocksAtDifferentMomentsDoNotAddUp` |
| A ledger replica's clock readings, as an entry of its log | 1,024 readings (`MaxReadings`), signed by that replica. They must go on from its last ones, and no further than the last block. | One signature check and 10 KB of parsing an entry. Stale entries spend the replica's allowance for forwarding, within which it can keep the log making small blocks. | About 70 bytes for each block that awaits its time. That grows only while fewer than three replicas give readings. | At most about 120 bytes for each block that moved something, and a file of 256 KB for the node's own readings (`readingSlots`) | The entry is ignored, and stays out of the audit log. One that is too long, or signed for another replica, is never admitted. | `TestAReplicaHasAtMostOneReadingOfEachBlockKept`, `TestFalseClockReadingsMoveNoTimeOfFinality` |

## From a whole ledger

This is beyond the fault budget: a quorum of one ledger signs whatever it likes. The *possible accounts* are members times securities on TitleNet, and members
on ReserveLedger.

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| The receipt of a balance check, a lock or a further page | 34 bytes for each step, and 20 for each balance that was asked for (`ReceiptLimit`). The council asks for 524,288 changed accounts (`PageAccounts`), the lock's legs and cover, and the accounts of the members being reconciled. It never allows more than the possible accounts, or 256 if that is more. | About 0.1 s to hash, parse and merge a full page | About 3 times its length: 30 MB for a full page | Its length: 10.5 MB for a full page, and 12 KB for ReserveLedger with 600 members | It is turned down from its claim or its manifests, before any chunk is fetched or stored, and logged once. If a proposer orders it whole, the council ignores it and it stays out of the audit log. The attempt ends at its deadline. | `TestNoChunkOfAnOverlongReceiptIsFetched`, `TestAnOverlongReceiptThatComesWithItsSharesIsNotOrdered`, `TestAReceiptThatIsLongerThanWhatWasAskedIsNotTaken` |
| The receipt of any other instruction | 256 balances (`shortPage`), and one for each reservation, draw or release in the instruction | Under 1 ms, and one pass over the list of assets | 5 KB, and 34 bytes a step | the same | as above | the same |
| Closing balances | 4,096 accounts (`MaxClosingAccounts`), and four claims for each cycle (`MaxClosings`). One counts only until a later receipt or the next commit, so a replay does nothing. | One signature check and 82 KB of hashing for each share, which a single replica can send too | The last one that was taken | 330 KB a cycle | It is ignored. A false one costs an attempt. If none comes, the cut waits for at most 90 ms. | `TestStaleOrSurplusClosingBalancesAreIgnored`, `TestFalseClosingBalancesCostOneAttempt`, `TestFewClosingBalancesReachTheLog`, `TestReplayedClosingBalancesNeitherEndTheHoldNorTakeAPlace` |
| "There are more pages" | For each balance check and each attempt, as many further pages as the possible accounts would fill, counting at most 2^26 | as above, for each page | one page at a time | For each balance check and attempt, 42 MB with 600 members and 3,000 securities, and 1.4 GB with 2^26 possible accounts or more | The council stops asking, and the attempt ends at its deadline. | `TestALedgerThatAlwaysHasMorePagesIsLeftToTheDeadline` |
| Invented accounts | 2^26 in the council's table of balances (`MaxAccounts`) | part of the receipt's | 16 bytes each: 1.1 GB, and up to 4 times that in slack | about 11 bytes each in a checkpoint | Further accounts count as empty. Reconciliation removes the invented ones once the ledger is honest again. | `TestReceiptsCannotGrowTheFundsPastTheirLimit`, `TestEveryMemberIsReconciledWithin288BalanceChecks` |
| Many attested receipts for one number | One is kept for each of 64 numbers (`window`), and a further long one has its chunks stored only after a wait, which doubles from a minute to an hour (`firstLongWait`, `maxLongWait`). | its shares' signatures | 1 MB for each number, and 512 KB for what each replica has sent that is not yet attested | For one number, seven receipts in about the first hour and then one an hour. A restart begins the waits again. | A short one replaces the last. A long one is logged, and fetched when the wait is over. | `TestALedgerThatAttestsManyReceiptsForOneNumberHasOneKept`, `TestALedgerThatAttestsManyLongReceiptsForOneNumberHasOneStored`, `TestAnotherLongReceiptIsStoredAfterAWaitThatDoubles` |

## From a node, to a client

| message | limit | processor time | memory | disk | over the limit | test |
| --- | --- | --- | --- | --- | --- | --- |
| A response | 16 MiB (`MaxStatusBytes`) and 8,208 fields, and more of both for each security that the client knows to be listed. Inside those, 65,536 parts of trades and 131,072 other items of lists (`maxItemsInResponse`). A list of numbers, or a message that is in no list, must come in one piece. | one pass before it is decoded | a few times 16 MiB | none | It is not decoded, and the SDK asks another node. | `TestAResponseWithTooManyPartsIsNotDecoded`, `TestAResponseWithALongListInsideIsNotDecoded`, `TestAResponseWithAListOfNumbersInPiecesIsNotDecoded`, `TestAListInsideAResponseCannotFillAClientsMemory`, `TestTheLimitsOnAResponseGrowWithTheSecurities` |
| Not reading while it responds | Every call returns when its context ends, whatever the connection does. | none | two goroutines, and up to 4 MiB of its response, for each call, for 30 s more (`severAfter`) | none | The connection is closed. | `TestACallEndsThoughTheNodeHasStoppedReading` |
| An error, also at the end of a stream | 2 KiB (`MaxError`) | about a millisecond | none | none | The call fails, and the error is not decoded. | `TestOnlyLongErrorsAreCutOff`, `TestAnErrorWithManyDetailsDoesNotOutlastTheCallersDeadline`, `TestAStreamThatEndsWithManyDetailsDoesNotOutlastTheCallersDeadline` |
| Frames that make the HTTP/2 library write to the program's standard log | No frame of a type that a client has no use for. Any other such fault ends its call or its connection. | none | none | one line for each call or connection | The connection is closed. | `TestStrayFramesCannotFillAMembersLog` |
| A false `Korvane-Edition` header, which announces an amendment | One refresh for each node in 10 s (`falseNewsPause`), which takes at most 5 s (`newsTimeout`) | five to seven small calls | one goroutine for each node | none | The header is ignored. | `TestAFalseConfigVersionCostsOneRefresh` |
| An outcome proof, also from a file | 2 commits and 512 exceptions (`PagePositions`), and no list longer than its bytes. The SDK takes no handovers inside a node's proof. | 10 signature checks and one pass of hashing. In a file, 6 more checks for each handover, up to the first false one. | about 4 times its bytes | none | It does not parse, and the SDK asks another authority. | `FuzzOutcomeProof`, `TestAnOutcomeProofHoldsOnlyAsItWasMade` |
