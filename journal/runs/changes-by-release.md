# Every change and fix, by release

These lists were in the changelog, which now has only the upgrade steps and the changes that users see. Links lead to the pages as they then were.

## After 68e3ceba

### Trades and deliveries

- Version 4: the motion `default` ends a suspended member's repos, and [a drill](../../docs/operators/DEFAULT.md) shows each step. Two parties can give up a close, by `request-cancel --give-up-close`, `GiveUpCloses` or the gateway's `giveUpClose`.
- Version 4 has [a calendar](../../spec/dates.md#the-calendar), which the motions `weekend` and `holiday` set and `korvane calendar` shows. A new trade cannot name a closed day, and `fail_days` and `trade_days` count open days. Before you close any day, let members' programs handle `NOT_A_SETTLEMENT_DAY`.
- From version 4 an unmatched side [waits beyond its settlement date](../../spec/matching.md#forward-sides), however distant. A sese.023 can give a last day, as `LateDlvryDt`.
- From version 4, a trade may be a [free delivery or a payment alone](../../docs/members/GUIDE.md#14-deliver-free-of-payment-or-pay-alone): `--kind`, the column `kind`, the field `kind` in the API and the gateway, or a `FREE` or zero-quantity [sese.023](../../docs/members/ISO20022.md#instructions-as-sese023). The new reasons are `BAD_KIND` and `KIND_NOT_IN_FORCE`.
- From version 4, a trade may be a [repo, or a loan of bonds or of cash](../../docs/members/GUIDE.md#15-lend-and-borrow), for a cycle or for up to 370 days: `--close-cash` with `--close-date` or `--close-at`, and the same in files, the API, the gateway and a sese.023. A shape on a repo or a payment alone is refused as `BAD_SHAPE`.
- From version 4, a firm can keep its clients' assets in [client accounts](../../docs/members/ACCOUNTS.md): the motion `owner`, `korvane accounts`, and at one gateway the field `account` or a sese.023's safekeeping account.
- A paying agent can [pay coupons and redeem bonds](../../docs/members/BONDS.md): `korvane holders`, `coupon`, `redeem` and `accept-redemption`, the call `GetHolders`, and the gateway's `AcceptRedemption`.
- From version 4, a reservation's beneficiary can [draw or release a part](../../docs/members/BONDS.md#1-issue-it): `--amount` on `draw` and `release`, two more actions in the API, and `part` at the gateway.
- Version 4: a first transfer of cash to a member weighs no more than any other, so one payer can reach about 8,000 members in a cycle. It could reach 2,700.
- Version 4: a side of a trade that was cancelled before its trade date is acknowledged as a retry, or gets `CONFLICT`. It got `FUTURE_TRADE_DATE`.
- Version 4: a beneficiary's draw or release with another amount or asset is refused as `RESERVATION_DIFFERS`. It was `UNKNOWN_RESERVATION`.

### Venues and mandates

- From version 4, a mandate that has waited for the council yields to a revocation that came meanwhile. `korvane mandate --revoke` tries until its timeout, even while no node listens.
- Version 4: mandates get an [allowance](../../spec/mandates.md#allowances) after an outage, and no trade is queued. A venue's trade is accepted or rejected in its first cycle, so a dealer's back-to-back trades no longer jam, and none misses its last day for lack of room.
- Version 4: a trade is judged beside what the cycle before leaves open. So a revocation no longer stops one that is within the limits by that rule, while earlier cycles have yet to settle. `mandates` shows such trades as over a limit for now.
- Version 4: after the council has been away for 10 s, or a cycle if that is shorter, the first cut waits as long for revocations, on a network that has mandates.
- Version 4: a mandate signs its time, by which a gateway's revocation from an outage yields to a later one. A mandate without a time is ended if it is of the same cycle. Authorities no longer write the file `mandate-ages`, which can be deleted.
- A queued trade is no longer reported as failing before its settlement date.

### Commands and files

- The network, and no local note, [stops a second payment](../../docs/members/GUIDE.md#payments). That holds in containers, on shared folders and after a copy.
- `GetOrders` and `Handle.TransactionTime` say when a transaction was applied. `GetReservation` gives the cycle in which a reservation was locked, and from version 4 also once it has ended.
- A file in euros is no longer partly booked as cents.
- A saved counterfoil outlasts a power cut.

### The gateway

- [Automatic credit](../../docs/members/CREDIT.md): a gateway borrows what its firm would lack in a cycle, and another lends it within a limit. See `korvane gateway lend`, `borrow` and the call `GetCredit`. In Go, `Funding` has the `Positions` that it went by.
- [Reads](../../docs/members/GATEWAY.md#reading) no longer go through every open trade. `GetFunding` and `ListCancellationRequests` answer with millions open, every list has a cursor, and `GET /statements/FILE` streams a day of any length.
- `ReadFeed`, and `Events` in Go, tell of outcomes, matches, allegements, withdrawals, expiries, requests to cancel and incoming payments, and can wait for them.
- The gateway takes up to 1,000 ISO 20022 messages in a call, and [sese.020 and sese.030](../../docs/members/ISO20022.md#cancelling-holding-and-releasing).
- Version 4: the council keeps a [seal](../../docs/members/GATEWAY.md#the-seal) of each gateway's folder, so a folder that has gone back cannot act. It catches up from an encrypted journal, so a replay is an ordinary repeat, and [gateways on different hosts act as one](../../docs/members/GATEWAY.md#side-by-side). Each authority needs up to 8 GiB for those journals. The gateway leaves no notes among the firm's provisos.
- Finished instructions move to [an archive](../../docs/members/GATEWAY.md#the-archive) after 30 days. A script that copies only `gateway.db` must copy `archive` too.
- The gateway sends holds and revocations from an outage again by itself. After a recovery it sends lost withdrawals and cancellations again before any side.
- A backup that is copied over a crashed gateway's folder is no longer damaged by the crash's `gateway.db-wal`.
- A compressed request takes only the room of its plain text. A health watcher is told `NOT_SERVING` at a shutdown, and no longer delays it.
- A sese.023 whose trade date is too old gets 422, and no longer 503. The refusal of a message that is compressed, in EBCDIC or in unmarked UTF-16, or whose id is too long, names that cause.

### Statements

- Version 4: an outage just after a block no longer makes its time late. If a replica that knew the time stays away, the time is left out, as after a recovery.
- A venue's or a counterparty's trade id can no longer confirm one of your own references, or change a closed period's messages.

### Settlement

- Reads and handshakes have [a share of each node](../../internal/COSTS.md#the-scheduler), and all but stop while a cycle settles. Hundreds of members who read at once now wait themselves, and finality does not.
- Version 4: failures that are carried add less to finality, and to the council's audit log. A long lock reaches the ledgers without further round trips. Proofs keep their format, so 68e3ceba's programs verify them. A program that rebuilds a proposal's `outcomes` must [leave out what stays open](../../spec/settlement.md#proposal).
- **Version 4: a closing auction no longer delays finality by seconds.** Rings and chains through empty accounts are netted by a method of their own, and more of them usually settles. Drafts are mended up to the cut-off, and a cut no longer waits for a whole draft. The same book may have other exclusions than in version 3.
- **Version 4: a large new issue, resellers with no spare cash, and hostile books net far sooner.** In a book of millions that is very short of cash, more members may miss an exchange by age or urgency. The cycle names them.
- **Version 4: a closing auction no longer delays finality by seconds.** Rings and chains through empty accounts are netted by a method of their own, and more of them usually settles. Drafts are mended up to the cut-off, and a cut no longer waits for a whole draft. The same book may have other exclusions than in version 3. In a book of millions that is very short of cash, netting ends sooner, and may name the largest dealers as having spent its budget.
- **Finality is sooner after a rush, and after a short outage.** Mends keep up with more rows, and go on until the cut-off on a slow host. At 30 million obligations an authority reserves about 0.5 GB more for that.
- Version 4: failures that are carried add far less to finality, and a third as much to the council's audit log. Proofs keep their format, so 68e3ceba's programs verify them. A program that rebuilds a proposal's `outcomes` must [leave out what stays open](../../spec/settlement.md#proposal).
- From version 4 only operators see what share of its value a cycle settled, since it could tell what another member's trade was worth. Promise 11 now gives that figure and its bound to operators alone.
- From version 4, a trade without a turn in its last cycle settles if its funds are left over, also when it covers another trade's shortfall or its buyer deposits during the attempts.
- **From version 4, a short outage delays a cycle only by its own length.** The cycle commits what is funded, and what is short or held without dates gets one more try, up to four times. It used to wait for up to a whole cycle.
- From version 4, the cycles of a backlog that is shrinking use up no tries. They did if each took more than half its length.
- From version 4, a change of the schedule at the end of an outage no longer makes a row with `accept_by_ms` too late, or lets it in after its time. Such rows are put off only after 288 missed cycles, where it was 32.

### Nodes and recovery

- `korvane backup` copies and checks a running node, worker or gateway. `korvane may-stop` says whether stopping a node would cost a quorum.
- `archive_days` in `node.toml` deletes older days from the archive folder. By default nothing is deleted.
- The alerts `KorvaneDiskFilling` and `KorvaneExportStale` are new. The second needs `--metrics` on your daily export and audit.
- **A rebuilt node is ready as soon as it has what is open,** and fetches archived days behind that.
- **Version 4: a recovery begins at the last closing state that its signers have audited,** with `recover plan --results` and `recover sign --results`. An issuer audits its own ledger with `audit --ledger`. See [recovery](../../docs/operators/RECOVERY.md).
- **Venues' trades cost authorities and the SDK much less processor time,** and a long day no longer slows intake much. From version 4 the SDK sends `spelt_rows`. Nothing that is signed or stored has changed.
- Acknowledgements and votes no longer wait behind a node's long jobs. It runs three threads for each core, unless `GOMAXPROCS` is set. Venues' dated trades cost as little as undated ones.
- **`export --daily` adds only what is new,** with each day's signed closing state. `audit --results` goes on from the last audit, and `--from-closing-state` begins at a closing state. See [the audit](../../docs/AUDIT.md#a-day-at-a-time).
- Writes are confirmed sooner, with the same guarantee: a lone deposit took 9 ms where it took 35. A node's `heads` file becomes `heads.slots`. If a node goes back to 68e3ceba, the other groups leave their heads with it again.
- A node that is paused, cut off or catching up delays this release's SDK by under a second, where it was several. Intake follows a tenfold rush at once, if the authorities have room for it.
- `may-destroy disk` no longer takes the word of a reading from before it asked, which could miss new damage. With `--wait` it may take up to four times as long.
- **Load is no longer taken for an outage.** A node that has been slow may stand still for up to 10 s before it counts as away. The log and `absences_total` say who was absent, and why.
- A worker behind a slow link to its council process no longer hides an outage of its shards.
- A council that has just started acknowledges nothing to members until three replicas of one ledger have answered it, so it cannot confirm a second history from backups while the ledgers are away. Motions and recoveries do not wait.
- `audit --balances end` names each cycle's lock that has no certificate in the history, with what its commit would move.
- `roster --save` writes one file at every protocol version, and no `NAME.moved.json`.
- Version 4: the audit lists a cycle whose netting blames its budget or a bug, and no longer repeats that search.
- With one node down and one lying, a distant node's votes are waited for whichever seat is down. A block took up to 34 s in that case, and now takes up to 7.4 s.
- The sample metrics port is 7990, since 7090 is the gateway's default.

### The console and the gateway's page

- The console says [what each member must deposit](../../docs/operators/MONITORING.md#the-console), largest first, by the sums of `korvane funding`. "Short by at least" is gone.
- Its timeline shows a step as running only while the authority awaits it. Its median and p99 allow for cycles that were not timed, and its headline names the cycle of its figures.
- A double click logs in once. Two consoles on one host keep their sessions apart. A field opens any cycle by its number.
- On the gateway's page, a failed or unanswered act stays at the top of the screen until it is dismissed, also after a reload or a restart. A payment reads "paid".
- The page finds an open trade by its id or by either party's reference, lists what was refused on entry, and shows more than 1,000 approvals. The calls are `SearchTrades` and `ListTurnedAway`, whose index the first start builds.
- An unanswered or provisional hold has the clerk's reference and the trade's present state, and the page says when to send again.
- On both pages, long names wrap, tables fit a phone, and a failed call is told in plain words.

### Building

- The dependencies are up to date, apart from CometBFT. A release for publishing needs Go 1.26.12, 1.27.5 or later.

### The manual

- The pages have moved. Members' pages are in docs/members, operators' in docs/operators, the promises in [the rulebook](../../docs/RULEBOOK.md), and the protocol in [spec](../../spec). [Known issues](../../docs/KNOWN-ISSUES.md) have a page of their own.

## From 0856bba to 68e3ceba

### Members

- The same command, run again after no answer, is the same order. So is the same call of `SetMandate`, `RevokeMandate` or `Modify` on one handle. `mandate --revoke` takes `--number`, and the SDK gains `NextRevocation` and `GiveRevocation`.
- `GetOrders` and `Handle.Transactions` read a ledger transaction's result by its id. `KEY_REPLACED` no longer hides a result from the present key.
- Version 3: both parties can cancel a trade that was refused for a suspension, a delisting or a future date. A held-up copy of a refused row is no longer saved when a mandate, a motion or a new day ends the refusal.
- `match` takes `--hold` and the column `hold`, and a side's status tells its sender whether it was sent on hold.
- `positions` and `reservations` show what a command has just confirmed. A check that could not be made is said on standard error.
- `outcomes` outlasts a slow reader, and needs no ledger with `--to` or `--follow`. Its rows can cancel waiting trades.
- A status call over several shards is of one cycle. A day that ended on time has its statement while later cycles are early.
- A payment's JSON has `repeat` if it is the result of an earlier, unanswered run.
- A command whose line may mean an earlier payment or a new one sends nothing, and exits with 8.
- A hold after the same computer's or handle's own release is a new hold.
- Version 3: a signer can veto a whole trade, or hold it, before it is saved. `hold` takes a signed file that is not yet submitted.
- Version 3: a side with a future trade date can be withdrawn.
- A status waits for the outcomes of a commit. One bad row in JSON is refused alone. `Submit` asks again for a refusal that a later copy may have outrun.
- Refused now: ditto marks, one part's row for a whole trade, more titles with terms, another party's public.json in a motion, and `prove --out` onto what is no proof.
- `transfer`, `burn` and `reserve` have `--take-back`.
- Commands tell a drill from the real network by its genesis file and addresses. `motion` keeps counterfoils too.
- A mandate's open amounts say if they are `approximate`.
- A Byzantine authority's copy of a side or a withdrawal spends none of its sender's retries.
- An id that `sign` tidied offline is checked by `submit`.

### The gateway

- A trade has one reference and one confirmation. The firm's [last word](../../docs/members/GATEWAY.md#holds-and-cancellations) on a trade or a mandate wins, however it is named or repeated.
- Only the network's answer makes an instruction declined or cancelled. After a recovery, a repeat is sent again.
- Health covers the ledgers, the key and the folder. A removed caller's open calls do nothing. The signer goes on when its token returns.
- The page and sese.024 show present holds and matched amounts. The page lists rejections, refusals and requests to cancel, by `ListOpen` and the new `ListCancellationRequests`.
- Version 3: the gateway vetoes a whole trade before it calls it cancelled or declined. A hold or a cancellation by a pair's id outlasts a recovery.
- A gateway knows the instructions that are sent again after a restore, by their marks and notes on the network. What was refused stays so, and an old cancellation, release, mandate or revocation spares what followed it. Most of that needs version 3.
- A side that was saved and has ended is still `saved` when it is sent again after a restore.
- After a recovery, `ListOpen` has what was lost, and what was cancelled is barred again.
- A declined or cancelled mandate can no longer arrive. A revocation from an outage spares a mandate that is known to be later.
- The gateway no longer calls a paid transfer cancelled after a restart, signs a cancelled trade again, or confirms a hold that cannot hold. A rejected sese.023 stays so, however it is formatted.
- A hold or a cancellation that came before its target applies when that comes.
- A gateway kills a twin that stays frozen for 5 s while it writes.
- A release from before its trade no longer undoes another desk's later hold.
- The gateway refuses a quantity such as `1.000`. A JSON file may not hold a rounded number such as `2E+15`.

### Settlement

- Version 3: [an outage](../../spec/outages.md#outages) of a second or more takes none of the time to fund. A cycle that would reject a short or held trade waits first, so it can be final a cycle later. An attempt can have the causes `outage` and `mandate`, and `GetCycle` says which cycles were `disturbed`.
- Version 3: a venue's trade that is over a mandate [waits for room](../../spec/history/queues.md#version-3) after any outage or halt, so expect `carried` with the reason `OVER_MANDATE` more often. A revocation or a new key stops all that waits, and nothing pushes out a trade that was within its mandate.
- Version 3: a full queue puts a venue off with `VENUE_LIMIT`, and rejects nothing that was acknowledged. Trades of cycles that have yet to commit count towards it.
- Version 3: authorities that start with a wrong date cut nothing early, unless a ledger's clocks agree with theirs. Cuts that wait for slow clocks count as an outage.
- Version 3: a trade is remembered for a day after it ends, however long it was open.
- A member's calls to a ledger that is down no longer use up its share of calls to the other.
- The SDK's `Reserve` sends each ledger's rows in calls of their own, so one that is down holds up only its own.
- Version 3: behind a backlog, a trade that waits for room must fit beside later cycles' open trades too.
- Version 3: an outage of one shard's workers is measured like any other, and so is a ledger's shut-out.
- Version 3: after an outage, the cut of a last day or a last try waits for the rows that it held up. A cut can so be later than its schedule. A trade that is saved meanwhile keeps its time to fund, and `accept_by_ms` still holds.
- Version 3: a queued venue trade that is out of patience waits for the room that new ones leave, until its last day or for 32 days. To stop a runaway venue around an outage, revoke its mandate.
- Version 3: a trade keeps its tries while a queue holds up what it relies on, and a bar gives its own reason to a queued trade.
- Version 3: a revocation is answered only once statuses show every commit before it.
- Version 3: a day's last cycle settles a funded trade that has no turn in it.
- Version 3: a dated trade gives up its place once it has ended.
- Version 3: no league can take all the room that an outage hands on. After a long one, some of it comes `carry_cycles` + 1 cycles later.
- Version 3: the motion `release-holds` ends all of a member's holds, as after a theft.
- Version 3: under the rule `member`, a shortfall that a hold caused is a knock-on.
- Version 3: a deposit ends the wait of a transfer or withdrawal behind a lock, and that of a reservation whose call waits. Its signer can take any of them back (`Void`, `TAKEN_BACK`).
- Version 3: a slow ledger costs a cycle only one missed deadline in five minutes.
- Version 3: exchanges by age follow urgent ones, a carried delivery can displace several newer sales, and purchases near their last try come first. Up to 0.9 points more value settles late in tight markets. A cycle's `budget` is three times as large.
- Version 3: the audit repeats the search of a cycle that blames netting's budget or a bug.

### Recovery

- A council that is lost during a draft, or that once gave up the search, can be exported and restored. `recover sign` tries the whole recovery before anything is irreversible.
- `export --disk` only reads, takes all of a group's surviving disks together, and ends before a block whose batch none has.
- `audit --balances end` lists what members hold, with all that has a certificate, for a new genesis. `--balances CYCLE` is right for cycles that a recovered ledger has replayed, and for those after the council's export.
- An archived day that no peer has no longer stops the repair of the others. A node does not refill an `archive_dir` that lacks `this-is-the-archive`.
- Version 3: a recovered ledger closes each cycle's statement where the lost one did.
- Version 3: a write is confirmed only once another group has saved a signed head that covers it, unless none answers. That adds two round trips and a sync to each confirmation.
- Version 3: no node acts on the council's handover until a ledger has countersigned it, so a lost council cannot rival its recovery.
- A council that goes on from old disks no longer gets its fork into its workers or the ledgers.
- `may-destroy disk` says no for a disk that may have a recovery's gap. A recovered group starts in its old folders. A ledger can be recovered from an export of version 1. One wrong signature does not block a decree.
- A node notices within seconds that a file of its archive has gone or shrunk, and fetches it again.
- Version 3: after a ledger's recovery, a lost payment that is sent again repays the issuer's advance by itself, and what was refused or taken back stays so. Replayed cycles, but for the last, keep their times.
- Version 3: after a ledger's recovery, other terms under a lost payment's id get `ID_REUSED`, and a `recovery-` burn of more than is still owed gets `SHORTFALL`. One that was lost itself is made again.
- Version 3: `motion propose shut-out LEDGER` keeps lost replicas from overtaking their recovery, and `let-in` undoes it.
- Version 3: a ledger that is shut out, or a council that is dismissed, confirms nothing if it comes back. `recover order` and `motion approve` refuse a plan that the lost group has overtaken.
- Version 3: a time that a ledger's recovery has lost is empty in statements, and zero in `Movement.Applied` and `Handle.Finality`. It was that of the recovery.
- `audit` passes an export whose signers have been replaced, if the running nodes confirm that they have it.
- Version 3: after a ledger's recovery, lost transfers that lack only each other's money are made together.
- Version 3: a ledger can be recovered though a lost burn had made room in a full supply.
- A recovery takes a running ledger's part from any of its disks, even after a restart or under load. Its plan has a signed head that only a few nodes keep.
- `export --disk` and `recover sign` work on a network that began with version 1.
- `recover order` exits with 5, and not 4, if a ledger may have ordered the decree. `status` tells of a dismissal.
- A move to the archive that fails raises `KorvaneArchiveIncomplete`, and is made again after a restart. A standby worker's missing days are counted.
- Version 3: a ledger's limit of accounts no longer tells whether one was empty.
- A power cut no longer moves a statement's times.
- A recovery holds a salvaged history against the signed blocks, so a survivor cannot hide acknowledged rows. `export --disk` writes two more files, and survives a damaged index.
- An issuer signs its ledger's recovery from its own history and the plan's `.receipts` file.
- `recover sign` refuses to rehearse a dismissal on old exports of the ledgers, and takes a ledger's part from a disk. `audit --balances end` lists nothing from behind a signed head, and with `--salvaged` asks the running authorities for those.
- A client drops a lost council's handover for its recovery. A read at a point that a recovery has lost, or that all nodes have gone back behind, gets `ErrLostPoint`.
- `may-destroy disk` has the other nodes read their history again. A rebuilt node is ready only once it has fetched its archived days.
- `verify` checks a proof whose signers were replaced by asking any authority, with no key. `may-destroy disk` keeps a disk whose last block the others lack.
- `keygen` makes each issuer a recovery key, which a new genesis names.
- Version 3: each confirmation comes with a counterfoil. The SDK, the commands and the gateway show it again, so a group that has gone back while its keepers were away stops, or refuses them with `LOST_HISTORY`.
- Version 3: a restarted group's confirmations are covered by however few keepers answer, and wait up to 3 s for keepers that have paused. No handover lets a signed head lapse.

### Nodes

- A node's scrub also reads and repairs its log, its latest checkpoints and the batches since, and `may-destroy disk` waits for that.
- A standby can go on with every batch that its holder vouched for, however soon that stops. The council process [keeps a copy](../../docs/operators/WORKERS.md#which-process-holds-a-shard) of each.
- Nobody can fill the memory of a node, a gateway, the console or a signer by leaving answers unread or streams open. A connection that leaves [too much](../../internal/COSTS.md#from-anybody) unread is closed.
- A gateway counts a call's instructions before it decodes them, and no longer hangs up on callers because of connections that have long closed.
- Nodes that are short of processor time slow their heartbeats, and no longer keep each other stalled.
- A node that has moved can be replaced while another is down, and `status` and `may-destroy` find it from an old genesis file.
- While cycles keep taking longer to settle than they last, intake is [slowed](../../internal/COSTS.md#the-scheduler) until settlement has caught up. `intake_braked_rows_per_second` shows it.
- Two lying authorities can no longer make each block take 90 s by shutting out distant nodes.
- A switch of the protocol version waits a minute for a silent worker, and not an hour.
- `GetPositions` takes the 4,160 assets that its limit says.
- A member with up to 256 KiB unread loses no response to a league that has more.
- If a motion to switch the version lapses, folders open to the old release again.
- A worker whose disk hangs gives its shards to their standbys.
- Version 3: a new node votes in its old holder's place if the log is stuck before their handover. The proposer of a forged handover is reported.
- A starting node asks its peers for the votes that it may have lost, and stands by them.
- A group's next handover waits for the last new node.
- A fork is found after its blocks are pruned, and a node that has seen one catches up with its own history. A lost history's votes stall nobody.
- Two votes at one step, and forgeries behind a stream's limit, are reported. 49ec826 gets no links after a switch. However long proposals were lost, a silent proposer then costs 30 s at most.
- The fullest book of the default rules takes an authority's council about 6 GB, where it took 19. Version 3: checkpoints share the carried obligations, and long lists of what waits stay on disk.
- A commit needs no more memory if its obligations are scattered over millions of pages, or hundreds of millions end at once.
- Version 3: netting's priced search and its urgent exchanges stop at fixed numbers of steps in books of millions. A cycle whose attempts take about two minutes each makes fewer exchanges in its later attempts, and so names more members.
- Version 3: each member keeps a whole call of retries at each authority, whatever a league spends. A cancellation that another authority's copy overtakes is no retry.
- Intake also slows for an overload of small calls, or of shaped trades.
- A member loses no unread response while it is within an equal part of a node's memory for them. One longer response waits on disk.
- One member's rows without effect no longer make others' transactions wait at the same node.
- A node catches up over thinner lines, and a liar cannot hide behind a cancelled reply.
- A network that begins at version 3 refuses an auth token that names no node.

### Operators

- Version 3: `motion propose revoke-issuer LEDGER` stops a [stolen issuer's key](../../docs/operators/RUNBOOK.md#a-stolen-key), which a halt does not.
- Version 3: `motion show` and `--wait` take an enacted change of key, suspension or delisting to a ledger that cannot hear the council. The SDK has `Client.Notify`.
- A node's own restart, pause or cut is no longer in a lock's age or a cycle's finality. An age that is only a bound is marked `lock_age_is_bound`, and the log's line `final` has no `ms` if that is not known.
- The console sums what an account lacks, lists locks until their ledgers report the verdict, and states nothing that it does not know.
- A switch of the version names again the nodes that the last one left behind.
- `status` warns of a worker that it cannot reach, and says when a cycle waits for funding.
- A crowd cannot keep a browser that has logged in before from doing so again.
- Nothing that is signed in a rehearsal counts on a network that is later founded on the same genesis.
- `status` names a node that withholds its signatures, and a proposer of junk that only a worker found, or that was found before a restart.
- The console lists an open motion to switch the version.

## From 49ec826 to 0856bba

### Members

- Answers name their [point](../../spec/api.md#points), and reads can ask for one: `client.WithReader` and `client.AtLeast`. A handle's statuses include what it has submitted.
- The authorities work out funding (`GetFunding`). The SDK gains `Funding.Held`, a `Fate` for every write, `LoadKey`, `LoadNetwork` and [examples](../../examples/go).
- Nodes serve gRPC reflection and `grpc.health.v1`.
- [`korvane gateway`](../../docs/members/GATEWAY.md) serves a firm's systems by JSON, gRPC and sese.023, and its staff by a page, with approvals and a log.
- `obligation`, `prove`, `hold`, `release-hold`, `urgent` and `request-cancel` take your own `--reference`, and the console finds a trade by either party's.
- When hundreds of members stream rows at once, the SDK gathers them into fewer calls, by up to 750 ms (`spacing_ms`).
- A node holds a flood's calls for a moment [around each cut-off](../../internal/COSTS.md#the-scheduler), so that settlement goes first. A league must now leave 512 MiB unread to have a slow reader's response cut off.
- `korvane confirm` and `Handle.Confirm` hold a kept proof against the running network. If that has lost the history, they and `renew` say so (`LostHistoryError`).
- Version 2: an outage or a halt no longer uses up a trade's carries. Do not work out the cycle of a rejection from `carry_cycles` alone: `GetCycle` says which cycles were `late`, and an attempt can have the cause `late`.
- Version 2: if more dated trades are due than `book_total`, those beyond both parties' portions [take turns](../../spec/dates.md#turns). One that has no turn as its last day ends is rejected with the new reason `LAST_DAY_OVER`.
- Version 2: where cash is scarce, netting is [several times as quick](../../journal/69-priced-netting.md) and favours obligations that have waited longest. Most shortages then cause fewer rejections, but a mild one takes longer to net.
- Version 2: a book of over 262,144 obligations is [drafted](../../internal/core/netting/README.md#drafts) before its cut-off, so finality waits only for what changed since. Its legs go ahead to the ledgers, and lock nothing.
- The certificate no longer waits for the council's records, so in a large cycle the ledgers show a commit before statuses do.
- Version 2: the default `side_total` is 9,000,000 unmatched sides, where it was 200,000.
- Keys can live in a PKCS#11 token, through [`korvane-signer`](../../docs/operators/RUNBOOK.md#a-hardware-security-module).
- camt.053 has its servicer, creation time, value dates and counterparties.
- Version 2: a side can be on hold from its match on.
- Version 2: a side without a trade id takes the partner with the nearest cash, and then the oldest.
- Version 2: a dated trade without room is put off before it is acknowledged, and never rejected as `DATED_LIMIT`. Cycles that an outage has missed hand on their room. A venue's trade waits for the room that a halt or an outage kept from its mandate. It may then be `carried` with the reason `OVER_MANDATE`, which is no rejection.
- Version 2: a transfer weighs 16 more for each account that its payer has not paid since the switch, whether or not that is empty, so the quota no longer shows what a payee holds.
- Version 2: an outage no longer renews a spent quota of ledger transactions. It waits for a commit, or a halt.
- Files are read as spreadsheets save them, and take `--expect-rows` and `--expect-cash`. A retry's answer says if the trade has ended.
- Nodes' TLS certificates name their hosts, and `korvane roster --certificates` saves them, so a stock client can verify a node.
- `client.ProofsOnDemand` verifies every answer, but leaves its `Proof` for `Answer.BuildProof` to make.
- `client.DialWith` has the SDK connect through a function of yours, such as a proxy's.
- `GetStatus` gains `with_terms`, and the SDK `Trades`. A mandate that has been overtaken is never called in force.
- The advice for `VENUE_SUSPENDED`, `FUTURE_TRADE_DATE`, `SECURITY_DELISTED` and rejected parts could have a trade paid twice, and is corrected.

### Operators and auditors

- Version 2: [`korvane recover`](../../docs/operators/RECOVERY.md) brings back a lost ledger or council, and an [issuer's key can be replaced](../../docs/operators/RUNBOOK.md#a-stolen-issuers-key). Each issuer should name a recovery key. A client in another language must learn [those handovers](../../spec/handovers.md#recovery).
- `export --disk` reads one stopped node's disk, and `audit --salvaged` takes that.
- A node can [move to new addresses](../../docs/operators/RUNBOOK.md#changing-only-the-addresses) while its peers run.
- A slow node loses its turns as proposer and as members' way in. `status` warns of it, and so does the alert `KorvaneNodeSlow`. `replay` gains `--slow`, `--uneven` and `--ledgers-apart`.
- A group that is restored from backups stops, under either protocol version. `status` says "lost history" or "other history", and `GetInfo` gains `lacked_height` and `forked`.
- Nodes, the audit and the SDK check signatures and hash trees with AVX-512 IFMA or AVX2, where the processor has them. They accept the same signatures.
- `audit --extends OLD` checks that a history begins with an earlier export.
- The default limits hold a market that settles days after it trades. Version 2 adds `weights` and `book_total`. `status` and two alerts show how full each total is, and the rows that limits put off.
- `replay --default-limits` keeps a real genesis's limits, and `generate --day` makes dated trades. A record calls one `open` if it has not ended.
- A group with too many empty data folders waits for its disks, and a sound node never gives way to a fork. A quorum that starts together waits two seconds for absent members.
- Byzantine nodes can no longer stall a log for minutes by leaving one node locked alone.
- `status` and `GetInfo` show who is ready for the next protocol version. A node stops at a version or a folder format that it does not know, and no longer guesses the format of a folder that has lost its `owner`.
- From version 2 an export has what each attempt excluded, and the audit checks that against the rules without repeating the search. Auditors need this release for such an export.
- A file in an unknown format stops a node with exit code 1, and is kept. Code 75 now follows all damage to an index, and nothing else.
- `.ci/release` builds static programs for amd64 and arm64, and Debian packages with the systemd units.
- `status` and the console say when finality or locks are not known. `--json` gains `council_unknown`, `unheard_ledgers` and `council.current`.
- The console opens cycles of any age, renews a search, and lists an account for as long as a dated trade fails for want of it. `ListShortfalls` gains `lacked_cycle`.
