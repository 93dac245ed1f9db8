# The design journal

Each entry says what the problem was, which options were tried, and why one was chosen. An entry is a record of its day, so it keeps the words, paths and
figures of that day. [Entry 37](37-layout-and-words.md#the-words) has the key to the older words, such as *liar* for Byzantine node and *tape* for audit log.
[ARCHITECTURE.md](../docs/OVERVIEW.md) describes the system as it is now.

## Decisions

The figure is the one that mattered most, and the entry gives its conditions. Most are single runs on a busy host. "Reasoned" means that the loser was not built.
The commit is the one that brought the choice in. There is no entry 70.

| entry | choice | loser | figure | commit |
| --- | --- | --- | --- | --- |
| [01 DvP](01-dvp-variant.md) | Two-phase commit, with a Byzantine-tolerant log as the coordinator | Hashed time locks; each authority signing one verdict with no log | Reasoned. The Spin model shows the second deadlocking at four votes to three. | 22428c5 |
| [01 DvP](01-dvp-variant.md) | Five Ed25519 signatures on a Merkle root | A threshold BLS signature | 0.25 ms to verify, against 1.1 ms | b7dbb13 |
| [02 Consensus](02-engine.md) | CometBFT's consensus on our own network, store and timers | A stock CometBFT node; SmartBFT, which forked | 5.8 ms for an entry against the stock node's 19 ms, though ours had its network in memory | 957b7c2 |
| [03 Shortfalls](03-shortfalls.md) | Exclude single obligations, by auction, exchange and exact search | A greedy rule; excluding whole members | At 90% funding, 65.8% of value settles against greedy's 61.5% | 73ae02e |
| [04 Storage](04-storage.md) | Our own write-once index of sorted files | Pebble | 3 µs a key, against 6.9 µs | 7d0c4cf |
| [05 Signatures](05-signatures.md) | Verify in batches under ZIP-215, merging each key's terms | Verify one by one | 7.6 µs a signature in a batch of 8,192, against 34 µs | 1cdce16 |
| [07 Simulation](07-simulation.md) | Run the production state machines by seed, against a separate model | Tests on real processes alone | It caught all of 13 planted bugs. | 3a7841b |
| [12 Workloads](12-workloads-and-check.md) | Stage shortfalls on accounts that ordinary trading never touches | Top up every account in each cycle | 2.93% to 3.08% short in each of 288 cycles | 3e7f0f5 |
| [14 Finality](14-finality.md) | A balance check just before the cut-off | Learn who is short from a refused lock | Median finality of 70 to 75 ms, against 103 to 112 ms | 6a1eb47 |
| [14 Finality](14-finality.md) | Lock cover from the second attempt | Lock cover from the first (6e6f585) | At most 303 million of cash locked, against 1,580 million | 9231cf4 |
| [15 Netting at scale](15-netting-at-scale.md) | Index on all cores, and net runs of securities side by side | Net on one core | 2.1 s for 30 million obligations, against 8.3 s | 0b4b551 |
| [16 Workers](16-workers.md) | A worker is the same node, reading its council process's log | A node for each shard; relaying through the council process | Median finality of 38 ms with a worker, and 36 ms without | 54cfca0 |
| [17 Long instructions](17-long-legs.md) | Hash a long item in chunks, inside the Merkle tree | Raise the size limits; split a lock into many instructions | Reasoned. With accounts kept by member too, 3 million legs lock in 235 ms, against 1,074 ms. | a046645 |
| [18 Retention](18-retention.md) | The log orders the retention cut-off, and each day has its own index | Each node forgets by its own clock | Reasoned | 3c895ee |
| [20 Governance](20-governance.md) | A small state machine, of which the council and each shard keep a copy | The council alone decides, and shards wait for it | Reasoned | c1ce6ec |
| [21 Key rotation](21-roster.md) | A handover that proves itself, with no epoch in what is signed | The council tells the log when to switch | Median finality of 81 ms after three handovers, and 82 ms with none | 891a3d7 |
| [22 Audit](22-audit.md) | A hash-chained audit log for each state machine | Never prune the logs; export the records | Reasoned. A day of 11.5 million obligations is audited in 78 s. | 9c507a8 |
| [23 Back office](23-back-office.md) | Index a cycle by member when a feed first asks | Index by member at intake | Reasoned. Indexing takes 816 ns an obligation, away from the cut-off. | b8fdb09 |
| [23 Back office](23-back-office.md) | A cancellation is a row like any other | An entry for the council | Reasoned | 5437335 |
| [24 Console](24-console.md) | Each authority notes the time of each step for itself | The console times what it sees; times in the log | It showed a median of 46 ms where members measured 45.3 ms. | 7638d73 |
| [26 Netting's budget](26-netting-budget.md) | A budget of steps, with a part for each attempt, stage and obligation | One counter for the cycle; a part for each member | A hostile book of 200,035 rows takes 0.5 to 0.8 s, where it took 406 s. | 55fef7a |
| [27 Blocks](27-blocks.md) | Ask the state machine before fetching, and keep only what had an effect | Refuse bad blocks in consensus | Reasoned. Before, one proposer could add 460 to 1,300 GB of history a day. | 2644ba5 |
| [28 Streams](28-streams.md) | Calls on Connect streams, which can be cancelled | Our own call frames | A rebuilt node receives 1.08 times its history, where it received 561 MB for 84 MB and never finished. | 60644c0 |
| [28 Streams](28-streams.md) | Votes stay in our own frames | Votes on streams too | 64 to 119 µs a message, against 176 to 241 µs | 60644c0 |
| [29 Clocks](29-clocks.md) | Count running time, and let votes expire with their round | Follow the host's clock; have the log refuse a cut that is not due | Reasoned. Before, a jump that lasted 10 s cut about 2,000 cycles. | 81c2b32 |
| [30 Receipts](30-receipts.md) | Each instruction bounds its receipt, which has absolute balances in pages | A fixed limit in bytes; differences only | Reporting 10 million accounts takes 3.2 s, where it took 1.4 s unbounded. | 101ff63 |
| [31 Proofs](31-proofs.md) | Merkle paths to an accumulator in each handover | Five signatures on each outcome | Hashing after the cut takes 76 to 101 ms for 30 million rows, where it took 48 to 70 ms. | 34dea31 |
| [32 Wrong answers](32-wrong-answers.md) | Believe a refusal that can end only from three authorities | Sign the time into the answer; let every refusal use up the identity | Reasoned | dadd143 |
| [33 Readiness](33-readiness.md) | Report "ready" apart from "signing", by peers' reports of their progress | Make the guard on signing stricter | Reasoned: the stricter guard would deadlock. | a5ba04c |
| [34 Worst costs](34-worst-costs.md) | A limit on each member's obligations and retries, and a budget of processor time for each peer | A price for each topic; timing one message in eight by the thread's clock | A peer that repeats everything costs 1.6 cores. All the bounds together cost an ordinary cycle 3 ms. | e74698d, 0b62638 |
| [35 Netting for value](35-netting-value.md) | A deep search with prices, only when a cheap bound shows value to win | Always search deeply; fines for shortfalls; undo whole securities | With cash at 1% of need, 75% of the value settles where 6% did | |
| [36 Tally and peel](36-tally-and-peel.md) | Keep sums as obligations arrive, and search only what short accounts open | Net the whole book after the cut; search all that is opened, however much | From the cut to the signed lock, 30 million take 0.9 s where they took 4.9 s. | |
| [37 Layout and words](37-layout-and-words.md) | Seven wings, and the field's own words, with the API's names unchanged | 35 folders side by side; renaming by search and replace | Nothing that is signed, stored or sent changed. | e7bdc62, d48b43c |
| [38 Tests on two cores](38-tests-on-two-cores.md) | Keep the long suites behind a build tag, and bound the relays' connection attempts | Skip tests when time is short; smaller workloads on a small host | `go test ./...` passes in under 8 minutes on two cores, where it failed after 41. | c32deb5 |
| [39 Node and worker](39-node-and-worker.md) | A node of named parts, a worker with its own package, and timers tested with `testing/synctest` | Embedding the parts; an interface for clocks | `Node` went from 91 methods to 10. Six minutes of four replicas run in 0.7 s. | 61d652b, d17a412 |
| [40 Style and assertions](40-style-and-assertions.md) | One change of state on a line, held by a test; an obligation's terms in one struct | Leaving both to review; saving a hash of the terms (reasoned) | 910 places rewritten in the first pass, and the vectors unchanged | bd8c1d7, de67655 |
| [41 Shaped trades](41-shaping.md) | The shard divides a trade into parts at consecutive positions | Members send the parts as trades; the council divides (both reasoned) | With every account a tenth short, 90% of the value settles, where half did, for 1.9 times the obligations. | |
| [42 What the new netting cost in finality](42-netting-regressions.md) | Screen a dealer's debits before sorting; weigh the loss by member; stop annealing when it stops winning | Annealing groups of securities side by side; a cap for each pair (reasoned) | A dealer's backlog takes a fifth of the steps, and a deep search about a third. A few members can no longer start one. | |
| [43 Flow control](43-flow-control.md) | A short fair queue at each authority, and a window at each client | Refusing with a time; oldest first; credits (all reasoned) | After a power cut at 80% load, p99 is 23 to 33 s, where it was 88 s and did not recover. | f9ecbef |
| [44 Waiting for locks](44-waiting-for-locks.md) | Transfers wait in the ledger's state machine, and the council asks again for blocked reservations | Waiting in the SDK or the API; delaying the receipt (all reasoned) | No row is refused because of a cycle's lock, and what waits cannot take the cover. | |
| [45 Late funding](45-late-funding.md) | Ledgers tell their balances at the cut-off by their own clocks, and ledger transactions give way to the lock | Asking at the cut-off; reporting every change | Late deposits and margin storms nearly always take one attempt: 227 and 266 ms at worst with a 30 ms round trip, in a quiet run. | |
| [46 Leaner rows](46-leaner-rows.md) | Rows by number, stored once; a 40-bit index checked against the batch; fewer blocks under load | A secret hash at each node (reasoned); blocks as fast as they come | A signed row costs 30 µs and 173 bytes, where it cost 39 and 257. A venue's costs 10 µs and 47 bytes. | |
| [47 Venues](47-venues.md) | A venue signs a Merkle root that can be pruned, and the council's tally counts mandates as rows arrive | A part of each limit in each shard; counting at the cut; mandates that wait for a cut (all reasoned) | About 40 ns a row before the cut, and nothing after it for a row within its limits | |
| [48 Shares](48-shares.md) | A large workload is the sum of shares, which are made, played and judged apart, and the check joins their summaries | Streaming rows through every step; sorting on disk; outcomes by exception (all reasoned) | 600 million rows were checked in 12.5 GB on each host, where one host would have needed 160. A million a second was final in 8 to 10 s. | |
| [49 First reads](49-first-reads.md) | Index a stretch of a cycle at a time, and keep a small index of the exceptions | An index by member at intake, or in the background (both reasoned) | The first page of a shard of 7.5 million takes 0.23 s, where it waited for the whole index. | |
| [50 The divided audit](50-divided-audit.md) | Each shard's audit writes a report, which the council's audit streams | Hosts that stream to each other; handing over sums (both reasoned) | 27 µs for a row that both parties signed, and 10 to 13 for a venue's, on any number of hosts | |
| [51 What a quiet network costs](51-rest.md) | Nodes rest between cut-offs, and a trickle of rows goes to one origin | Longer intervals throughout; probing a link only after sending; longer turns as origin |
| [52 Dates](52-dates.md) | Obligations wait in lots that a checkpoint only names, and each page has a trail of changes | Waiting in the shard, or in the snapshot; a record for each ending; searching the archive |
| [53 Matching](53-matching.md) | A side is a row with one signature, and the later side saves the obligation; unmatched sides are in memory, in bands by cash | A state machine of its own; a segment tree (both reasoned); signatures only on disk | A plain obligation costs as before. A pair of sides costs 1.7 times the processor time, and 5 times the disk |
| [54 Holds and urgent marks](54-holds.md) | A modification is a one-sided row with a version; held obligations are struck; urgent ones are exchanged on the finished fit | Moving urgent obligations to the front of the book; rewriting lots (both reasoned) | Nothing is added to netting unless an urgent obligation is left out |
| [55 One way to the disk](55-file-system-seam.md) | The path chooses the file system; the faulty disk is our own; an unknown format stops a node | Passing a file system around; Pebble's `vfs` (both reasoned) | |
| [56 Switching the protocol version](56-switching-versions.md) | Approvals are gathered outside the log, and one ballot carries them with every node's readiness | Ordinary ballots; asking the known workers; cutting off at the cut (all reasoned) | Until then a new node does just what an old one does |
| [57 Whole nodes in a simulation](57-whole-node-simulation.md) | The independent check drives and judges real nodes in one bubble, on a runtime that is changed in an overlay | `replay` as the driver; a `Close` for nodes (both reasoned); huge pages | A seed takes 10 to 15 processor-seconds, and repeats | |
| [58 Late cycles](58-late-cycles.md) | The order of cuts and commits proves lateness, and what is spared holds a place | Refuse intake of members that fail; spare in every late cycle | Reasoned. Before, a trade was rejected 4.3 s after an outage | |
| [59 Fixtures and recorded choices](59-fixtures-and-recorded-choices.md) | The release writes its own fixtures; an attempt's choice ends its audit record, and is checked without the search | A log entry; a blob; one long record (all reasoned) | The check takes 62 ms for 40,000 obligations | |
| [60 Signed heads](60-signed-heads.md) | Each node deposits its group's head with the other groups, which verify nothing; the log's hash and the audit log's | The block's commit as the head; one head for a group; either hash alone (all reasoned) | |
| [61 Founding](61-founding.md) | A mark that one start spends; a node is empty until it is caught up | Empty means no blocks; exiting at a fork (both reasoned) | With the volumes back, the old code stayed stalled in 6 runs of 7. | fa384b8 |
| [62 Members' files](62-members-files.md) | One reader for text and tables; a column is honoured or refused; a status carries the saved terms | Dropping unknown columns; refusing every unended line; reading rounded numbers (all reasoned) | What is ambiguous stops with its line and cause |
| [63 Lanes](63-lanes.md) | One generator for IFMA and AVX2, which multiplies with doubles; keys' tables in eight parts | Limbs of 25.5 bits; a scheduler in the generator | A signature fell from 10 µs to 1.3, or 2.7 with AVX2. | 85924be9 |
| [64 Packed rows](64-packed-rows.md) | Whoever checks a batch prepares it for the shard; the SDK packs rows in the same wire format | A numbered format for calls (reasoned) | The shard keeps 0.5 µs a row; the cluster missed its targets |
| [65 Flat sides](65-flat-sides.md) | A side stays in its batch; tables without pointers, in pages that are written once | Queues on disk; pairs without a seal; freeing all expired room at a cut (all reasoned) | A waiting side takes 93 bytes, and took 1 KB; a matched trade takes 313 on disk, and took 890 | |
| [66 One scheduler](66-one-scheduler.md) | One queue for the cores, by time used; only floods are held around a cut-off | Holding everybody at a busy process; one room for all calls (reasoned) | While everybody was held, a flood of reservations made finality 1.1 times as long, and not 13 | 42695d92 |
| [67 Waiting on disk](67-waiting-on-disk.md) | Memory has only the names of lots; portions first, and an excess takes turns | Rewriting lots; trying only portions; rejecting what misses its last turn (all reasoned) | 35 million wait in 15 MB |
| [68 Limits for the real market](68-limits-for-the-real-market.md) | Shards count dated places until the last day; missed cycles hand on their room; a mandate judges twice | Attested counts; a bucket that quiet cycles fill; carrying what is over a mandate |
| [69 Priced netting](69-priced-netting.md) | Prices, rounding by tiers and a short auction; age by the logarithm of rank | Mending by the old auction; sweeps by age; a bonus by rank | Scarce cash takes a tenth of the steps | edefa5dd |
| [71 Distance](71-distance.md) | Holds that grow with the round trip; shares to all across distance; batches paced by load | No pacing; fewer syncs (reasoned) | Finality takes ten delays under load too |
| [72 Slow nodes](72-slow-nodes.md) | Time peers by heartbeats; give up the rounds of a node that a quorum suspects | Timing votes; another order of proposers (both reasoned) | A slow proposer's turn costs one delay |
| [73 Queues after an outage](73-queues-after-an-outage.md) | The council carries what is over a mandate, untried; handed-on room goes by weight | A pace at the shards; a new state (reasoned) | No queued trade is rejected |
| [74 The market at full size](74-the-market-at-full-size.md) | Trails are read once for all members; a lot's name is a byte; checkpoints copy nothing | Names on disk (reasoned) | The worst case falls from 33 GB to 17 |
| [75 Crowds, spares and one queue](75-crowds-spares-and-one-queue.md) | Authorities advise a crowd to space its calls; five check a busy council's batch; one queue for every room ([changed tests](runs/15-changed-tests-intake.md)) | Huge pages; building with a profile | Spares take 11% off a signed row | 36561917 |
| [76 Drafts](76-drafts.md) | Marks in the log; drafts in the background; repairs of what changed | A peel of late rows alone; rescuing last tries | Netting after the cut-off no longer reads the whole book | 6310150e |
| [77 Staged legs](77-staged-legs.md) | Stages in the numbered stream, chained by their roots; a commit is posted afterwards | Legs beside balances; stages outside the stream (both reasoned) |
| [78 Behind the certificate](78-behind-the-certificate.md) | Send the certificate, and then work out causes and records | Outcomes on another goroutine; a new rule (both reasoned) |
| [79 Kudzu](79-kudzu.md) | CometBFT stays | An engine on Kudzu's rules, with blocks that need no leader | That took a third off finality across distance, but had no handovers and no way to switch to it |
| [81 The gateway](81-gateway.md) | Record before signing, in one SQLite folder that gateways share; references in sorted runs | The database's own index; no state, or a folder each (reasoned) | Two gateways on a host act as one |
| [82 Recovery](82-recovery.md) | A handover of all a group's seats, vouched for by the groups that are left | Operators' signatures alone; copying a checkpoint (both reasoned) | A receipt in flight voided the first drill's recovery |
| [83 Instructions and tokens](83-instructions-and-tokens.md) | Refuse whatever no reader takes; a side that carries its hold; a signer that is an SSH agent | Structs from the schema; holding after the match (both reasoned) | A sese.023 in 0.2 ms |
| [84 Members' commands](84-members-commands.md) | A locked note for each unanswered order; one set of rules for rows | Demanding an id; deriving it from the terms (both reasoned) | The same command acts once |
| [85 Every answer of the gateway is true](85-gateway-truth.md) | Resolve names when asked; note each row before signing; the network ends what is stopped | Stored keys; always the last word; a lock for each trade (reasoned) | One reference for a trade, and the last word wins |
| [86 Measuring outages](86-measuring-outages.md) | Pulses, and two claims: the service was away, and the time is made up; room is lent while cycles are behind | A heartbeat in the log; not counting the cycle; leases of room (all reasoned) | Nine scripts of nine behave |
| [87 Covered confirmations](87-covered-confirmations.md) | The node that answers a write waits until keepers have saved a head | Confirming nothing without one; holding back each share (both reasoned) | Acknowledgements take about twice as long |
| [87a Countersigned handovers](87a-countersigned-handovers.md) | Either ledger countersigns, beside the handover | Inside it (built); both ledgers (reasoned) | No node takes a rival of a recovery |
| [88 One serving layer](88-serving.md) | Calls that cannot be freed count against their connection, while it takes no bytes | A timeout on writes; closing at each eviction (both reasoned) | net/http keeps a call past its handler, and does not say for how long |
| [88a A brake on intake](88a-backlog.md) | Close the fair queue's window, at the pace that commits show | Merging cycles; braking whenever late (both reasoned) | Braking at once, to half, made a sound network worse |
| [89 Vetoes and repeats](89-vetoes-and-repeats.md) | Ask when a repeat may be a new order; a signer can veto what is not yet saved | Notes that expire; barring an identity (both reasoned) | No command guesses |
| [90 Outages in full](90-outages-in-full.md) | Hold a last cut until its cycle has been served; let old trades stand by | Extending a last day; a longer patience (both reasoned) | No signed day moves |
| [90a Room and waits](90a-room-and-waits.md) | Count by shard what is still open | One count for all shards (reasoned) | A trade that has ended frees its place |
| [90b Fairer netting](90b-fairer-netting.md) | Run the last stages again, in turn with urgent exchanges | Making every exclusion a claimant (reasoned) | One code for exchanges by age |
| [91 Traces](91-traces.md) | Receipts carry 12 bytes of each payment's digest | Letting any credit repay (built); whole transactions (reasoned) | A lost payment can be told from a new one |
| [91a Disasters](91a-disasters.md) | The simulation loses a whole group, and recovers it | | Recovery is tried from any moment |
| [92 Counterfoils](92-counterfoils.md) | Each signer names its own last starts | The acknowledgement, or a bare head (both reasoned) | A drill must stop nothing |
| [92a Votes and seats](92a-votes-and-seats.md) | Ask the peers for lost votes | Never voting at an open height (reasoned); waiting alone (built) | A group may need that vote |
| [93 The book in memory](93-the-book-in-memory.md) | Packed blocks that checkpoints share; long lists on disk | Mapped files; skipping drafts (both reasoned) | About 6 GB, where it took 19 |
| [94 Seeds](94-seeds.md) | The authorities agree on random seeds, in a log of their own | A value from `keygen` or `join`; needing all seven (both reasoned) | Whatever is in a folder can be copied |
| [95 Marks that outlast](95-marks-that-outlast.md) | Rows are named after instructions, and read by name; a skipped mandate number; zeros in points | Restating a mandate; counts at round heights (both built) | Only the network remembers |
| [97 Notices](97-notices.md) | A ledger heeds what a sealed amendment forbids; keepers tell a group that it is given up | A decree; refusing its heads (both reasoned) | No further signatures or messages |
| [98 Bounding a cycle](98-bounding-a-cycle.md) | Hold nothing for each page; let records overflow to disk | Counting pages against the room (reasoned) | No rule changes |
| [96 Room behind a backlog](96-room-behind-a-backlog.md) | A waiter is judged beside later cycles; a held cut is an outage of the next cycle; only operators see the tight bound | Calling a held cycle late; rounding the bound (both reasoned) | Every timely cycle must count |
| [99 Judging the rest](99-judging-the-rest.md) | Members insist through a recovery, and every rule applies to the whole record | A full model of queues; sending lost payments again (both reasoned) | No rule needs an exception |
| [101 Free deliveries](101-free-deliveries.md) | A signed kind allows one amount of zero; a free delivery is urgent, and claims places from its first cycle | Urgent alone (the first try); a notional value (reasoned) | In a short book 65% settle, against 58% as sales |
| [103 The seal](103-the-seal.md) | The council keeps each gateway folder's latest change, and a folder that lacks it only serves reads | More notes (built); a partial journal, a bare number (modelled) | Five wrong answers end, and 866 lines of notes go | |
| [103a What a gateway sends by itself](103a-what-a-gateway-sends-by-itself.md) | Holds and revocations are retried from a table; lost withdrawals go before any side | Scanning open entries; waiting for the whole sweep (both reasoned) | A back office may repeat too slowly | |
| [102 Allowances](102-allowances.md) | An outage adds to a capped allowance, and nothing queues | Counting by the schedule, in the shards or the council (both modelled) | Ten hours away cost none of 738 trades. A thief can then settle 122 limits, unless revoked or capped |
| [105 Disputed times](105-disputed-times.md) | Wait for the fourth reading when three disagree, and give no time rather than a wrong one | Clocks in precommits; readings at the vote; the proposer's clock | Nothing is added to finality. A slow clock beside a dead replica delays a statement by 10.8 s | |
| [104 Payments by their terms](104-payments-by-their-terms.md) | The id follows from the terms, and a claim says which run has paid | A nonce in the id or a new field (both reasoned) | It needs no file, and no new version |
| [106 Outages by time](106-outages-by-time.md) | An outage keeps its time when the schedule changes, and reaches a day ahead; a backlog that shrinks uses up no tries |
| [106a Refits and shares](106a-refits-and-shares.md) | What a sweep cures is fitted again and recorded; only operators see the share of value that settled |
| [107 The manual's layout](107-the-manuals-layout.md) | Move the pages by reader, and generate the reference with one command | Taking 0579c5ac's pages; a test that writes in each package | The README went from 3,368 words to under 800 |
| [108 What to deposit](108-what-to-deposit.md) | The console's figure is funding's sums over the carried list, counted apart from the cycle | Sums at the commit; each member's own count (both reasoned) | It is exact, and costs a cycle nothing | |
| [100 Kinds of rows and of changes](100-kinds-of-rows-and-changes.md) | One `RowKind` with exhaustive switches, and one table of changes | A type for each kind; the `exhaustive` linter (both reasoned) | No byte changes, and intake is as fast |
| [100a A newly started council](100a-a-newly-started-council.md) | It confirms nothing until a ledger, or three peers, have answered | Waiting in every group; refusing every write meanwhile (both reasoned) | Holds and revocations must still land |
| [109 Where the time goes](109-where-the-time-goes.md) | Measure each phase on 15 hosts before choosing what to speed up | Guess from one host | 30 million are final in 1.4 s, 29 s with a new issue, and 307 s after a false outage. | 889bd1e9 |
| [109a The close of a record day](109a-the-close-of-a-record-day.md) | An earlier run on 15 hosts, with faults | An earlier draft and a wider window | Finality was 2.3 to 24 s. | 0579c5ac |
| [110 The ground of version 4](110-the-ground-of-version-4.md) | Pin old netting by digests, list excuses in the audit, and probe for outdated peers | Keep each search for ever; a mark in the handshake | The digests run 94% of netting. | 889bd1e9 |
| [113 Failures off the path](113-failures-off-the-path.md) | List an open trade in the tree only in its first cycle and its last, and record only the side that each exclusion blames | A bitmap, and a tree that is attested after the commit | The path at 30 million fell from 452 ms to 240, and proofs keep their format. | 9e8596e1 |
| [114 Long locks and the conclusion](114-long-locks-and-the-conclusion.md) | Send a long lock as fragments of an erasure code, and conclude on all cores | Stages at every mend; a vote that concludes the cycle | A long lock is ordered in 56 ms, against 106. The next block still waits for the conclusion. | d3642fa3 |
| [111 Prompt netting](111-prompt-netting.md) | Mends by vote up to the cut, whole drafts that the cut abandons, and a cap on the search that it waits for | Marks by rows alone; a second copy of the draft (both reasoned) | A cut waits for at most one repair. Hostile books still take over 10 s. | |
| [112 Knots](112-knots.md) | Divide each quantity into rings and shortest paths, and let dealers net the rest | Paths alone; five cures for the last points of value; knots with no second fit | A million with an auction: 6.6 s to 0.15 s, and 3 points more settle | |
| [115 One spelling, and columns](115-columns.md) | Spell each row once, read plain rows into arrays, and keep every signed byte | Signing numbered rows, with one leaf for a bundle's answer | Checking and saving a venue's row fell from 1.07 to 0.48 µs |
| [116 A long day](116-a-long-day.md) | One filter in memory over a day's index; the default shards follow the total | A flat table; larger filters; huge pages | A row's cost hardly grows with the day |
| [113 Failures off the path](113-failures-off-the-path.md) | List an open trade in the tree only in its first cycle and its last, and record only the side that each exclusion blames | A bitmap, and a tree that is attested after the commit | Proofs keep their format. | |
| [121 Repos](121-repos.md) | End an open in the cycle before its close, and key lots by the close's time, so that the council keeps no link | A search for each due close's open; a close that rides on its open; a time in each row of a lot (all reasoned) | A day with 5 million repos has 20 ms to the lock, and 0.5 s after midnight's cut. | |
| [122 Repos and old readers](122-repos-and-old-readers.md) | Turn a close's parties, and refuse a reader that has not said that it knows repos | Showing two parts of a sale; a kind that old programs ignore (both reasoned) | 68e3ceba's commands are refused, or shown nothing. | |
| [117 Heads offered unasked](117-heads-offered-unasked.md) | Sign each block when the log has it, and save heads in two slots with one sync | Offering at the shard (built); keepers that put heads together (reasoned) | A lone deposit: 35 ms to 9 | |
| [118 Silent nodes, and rushes](118-silence-and-rushes.md) | Ask a node's health when a write is late; leave stored rows out of the window | Constant probes; a wider window | A tenfold rush queues for 0.1 s, and not 1 s, in a model | |
| [123 The readers' share](123-the-readers-share.md) | Ration reads and handshakes, hush them at each cut-off, and give a crowd only what keeps timers on time | A fixed share of the cores alone | Worst finality beside 600 readers: 16.9 s to 0.5 s | |
| [124 The largest member's day](124-the-largest-members-day.md) | Keep a book for each member outside the replicated state, record events in the shard, and stream statements | Sums in the council's state | Funding with 2.3 million open: a 503 to 0.05 s | |
| [119 Load is no outage](119-load-is-no-outage.md) | A log, a shard or a timer earns patience by how late it has lately been | A longer fixed time; links, processor time or timers alone (reasoned) | An overload had all seven authorities declare an outage, and now has none | |
| [120 One more try](120-one-more-try.md) | A disturbed cycle commits at once, and spares what fails in it, four times at most | Waiting for funding; sparing only last tries (reasoned) | After a pause of 1.6 s, final 0.1 to 0.4 s after the return in simulation, against 4.8 to 7.6 s | |
| [125 Closing states](125-closing-states.md) | Sign the checkpoint at which a day turns, and keep only the audit's books as its result | A common end for each day; a running sum in the nodes | Day 60 read 3 to 7% more than day 10. | 24cbf2de |
| [126 Recovery, and old days](126-recovery-and-old-days.md) | Recover from a closing state that the signer has audited, and delete archived files by their age | The lost quorum's word | No old transfer, mint or trade acted again. | afc62f7c |
| [127 Hard books, on a quiet host](127-hard-books-on-a-quiet-host.md) | Fund a market for its plan, and let some rows miss the cut | Auctions with rows outside their rings, which are easy | A closing auction is final in 0.5 s, from 19 to 22 s | b58654cd |
| [130 The calendar](130-the-calendar.md) | Closed days decide only what is new, and a forward side has a lasting copy |
| [128 Client accounts](128-client-accounts.md) | An account is a member with an owner and its own key, and room is counted by firm | A label on each row; keys derived from the firm's seed (both reasoned) | Sixteen accounts get exactly the room of none, and a plain row costs the same | c247fc8b |
| [129 Accounts at the gateway](129-accounts-at-the-gateway.md) | One folder, with a view for each account, and references that are the firm's | A folder for each account (reasoned) | 1,000 sides over 17 accounts take 215 ms, against 108 for one | cd19fa55 |
| [131 Default](131-default.md) | A default is one more kind of bar, and a close is given up by two requests that also cancel its open |
| [132 Coupons and redemptions](132-coupons-and-redemptions.md) | Read holders from their own journals, name a coupon by its date and fix its terms, and redeem by purchase | An index by security; ids from the record cycle; postings in bulk | 6,000 holders are paid in 0.8 s. The quota of first payments was the limit | |
| [134 Automatic credit](134-automatic-credit.md) | Count each loan in the folder until the network shows its end, and send its side as an ordinary instruction | Netting a roll against its close; a second look in each cycle | A roll needs room in the limit twice | |
| [132 Coupons and redemptions](132-coupons-and-redemptions.md) | Read holders from their own journals, name a coupon by its date and fix its terms, and redeem by purchase | An index by security; ids from the record cycle; postings in bulk | 6,000 holders are paid in 0.8 s. The quota of first payments was the limit | c528c4ef |
| [133 Parts of a reservation](133-parts-of-a-reservation.md) | Split a part off at the ledger, and let the rest keep its digest | Release all, and reserve the part and the rest again | Statements show only what moved, and old programs still verify the last certificate | d3ab4be2 |
| [142 Sides, and dated rows](142-sides-and-dated-rows.md) | Cache a side's fields and seal, and let plain rows have a few timings | One signature for a member's many sides (reasoned); huge pages | A pair's stages cost a tenth less, far short of the target. A dated row costs half | 6e5470ff |
| [143 A rush beside long jobs](143-a-rush-beside-long-jobs.md) | Keep threads to spare, and never close the window below what was lately answered | The same credit for members; one pool of cores (reasoned) | A message waits 2 ms beside long jobs, where it waited 30 | d0811821 |
| [133 Parts of a reservation](133-parts-of-a-reservation.md) | Split a part off at the ledger, and let the rest keep its digest | Release all, and reserve the part and the rest again | Statements show only what moved, and old programs still verify the last certificate | |
| [136 The gateway's journal](136-the-gateways-journal.md) | Keep encrypted rows beside the log, named by the seal, and hold a transaction open until it is sealed | Records in the log; undoing every loss; turns by record numbers | Restores catch up, and hosts act as one. A lone call takes about 5 ms longer | |
| [137 The gateway's archive](137-the-gateways-archive.md) | Move finished instructions to a second database, and keep the index | Hashes of references; a file for each day | A folder grows by 35 bytes for a side, from 405 | |
| [140 A fixed most for every stage](140-a-fixed-most-for-every-stage.md) | Cap each stage that a cut-off waits for, and name whoever may still be owed an exchange | One clock for all stages; totals that fit 16 GB | The slowest hostile pair takes 15 s and not 60; ten seconds are not reached | 55681c65 |
| [141 Vast knots and stuck resellers](141-vast-knots-and-stuck-resellers.md) | Untie a sample of a vast knot, and give up whole trails for a reseller's cash | A choosier peel with the search | An issue of 15 million is drafted in 9 s and not 28; a syndicate's in 1 s and not 10 | 55681c65 |
| [138 A repair costs by its late rows](138-a-repair-costs-by-its-late-rows.md) | Mark accounts as rows are posted, keep the blame between mends, and reserve memory at the whole draft | A tally that runs beside a mend (reasoned) | The cut's repair after a rush fell from 287 ms to 101, with the same exclusions. | b1631825 |
| [139 Mends up to the cut](139-mends-up-to-the-cut.md) | Call for a mend while there is time for its overhead | A cut that abandons a mend (reasoned) | On 15 hosts the last mend began under 0.1 s before the cut-off, in a cycle without a rush. | f89dac26 |
| [144 The close of a record day, in full](144-the-record-day-in-full.md) | Checkpoints wait out the rush | Huge pages, which gained nothing | The target's run on 15 hosts, with limited mandates and faults | e4891872 |
| [146 From the netted cycle to finality](146-from-the-netted-cycle-to-finality.md) | Skip a proposer that owes a vote, order both receipts in one block, and prepare a long lock while it is ordered | Accusing a proposer whose turn ran out; looking balances up in advance (reasoned) | Each step on 15 hosts, whose clocks had drifted | ea03621c |
| [145 From the cut to the netted book](145-a-quicker-close.md) | Store rows while the lanes post, and share a repair's passes among the cores | Copies of the rows for each lane; padded assets | A rush is tallied in half the time, and its cut takes 172 ms in place of 254 | 0cdd7e67 |
| [147 Acknowledgements in the rush](147-acknowledgements-in-the-rush.md) | Venues' rows get twice the time for 10 s, the SDK steers past an authority that is overtaken, and batches are hashed in pooled memory | A deep window for good; a laggard that refuses calls (reasoned) | In a model with a slow log, a rush waits 0.6 s and not 4.5 | b4589381 |
| [149 A manual for a bank](149-a-manual-for-a-bank.md) | Rewrite each page for its reader, and move rare cases to the help and the packages' READMEs | Starting from 0579c5ac's pages, and a second, longer rulebook | From 43,450 words to 23,600, with every rule's label kept | this entry's |
| [148 Gateways after a recovery](148-gateways-after-a-recovery.md) | Lock a folder until two persons vouch for it, unless its lone gateway has run throughout | Closing only what waits; signing only stops; a cut that waits for a shard (all reasoned) | In a drill on real processes a backup approved what was declined, and now cannot | |
| [150 A shorter specification](150-a-shorter-specification.md) | Keep version 4's bytes and replicated rules, put notes beside their packages, and generate the calls from the schema | Shorter sentences; generating the changes and the reasons (reasoned) | From 36,947 words to 18,852: 11,700 moved and 6,400 deleted | cc495df6 |
| [153 The close of a record day, again](153-the-record-day-again.md) | Keep the hosts' clocks in step | Checkpoints that wait longer, which gained nothing | The target's second run on 15 hosts | 6f0eb9ec |

## Bugs

[bugs/](bugs) has one file for each bug that was taken up since commit bfd13bc. It says how the bug showed, its cause, its fix and its tests, what the fix cost, and what a second reader's attempt to break it found.
Any bug that is still open is in the [known issues](../docs/KNOWN-ISSUES.md).

## Runs and reviews

These are in [runs/](runs). They record what was tried against the system and what it found, and choose nothing new. Much of what the reviews left open has since been fixed, and is in [bugs/](bugs).

| entry | what it records |
| --- | --- |
| [06 The baseline](runs/06-baseline.md) | The first version that settled end to end, commit b46afb6, and how it collapsed on two cores |
| [08 Faults](runs/08-faults.md) | Crashes, partitions and damaged disks on 15 real processes, and the stalls that they found |
| [09 Byzantine nodes](runs/09-byzantine-nodes.md) | Nodes with real keys that break the protocol, and attacks on the public port |
| [10 The independent check](runs/10-independent-check.md) | A client written from the documents alone, which judges every answer |
| [The independent check again](runs/independent-check-bounded-costs.md) | Its runs after every message was given a limit |
| [The independent check of venues and the back office](runs/independent-check-venues-and-back-office.md) | Its runs after venues, waiting for locks, dates, sides and holds |
| [The independent check, widened](runs/independent-check-correctness.md) | Its runs with liars, failing disks, clerks and days, and the test for each promise that it cannot judge |
| [The independent check of version 2](runs/independent-check-version-2.md) | Its runs after founding, signed heads, late cycles and the switch, and generated days with random faults |
| [The independent check of the real market's limits](runs/independent-check-real-market.md) | Its runs on a starved host, two errors of the judge, and the new promises that it cannot judge |
| [The independent check of drafts](runs/independent-check-drafts.md) | Its runs with forced drafts and sides on hold, three errors of the check, and the new promises that it cannot judge |
| [11 Separate hosts](runs/11-separate-machines.md) | Power cuts, partitions and destroyed hosts |
| [13 Changed tests](runs/13-changed-tests.md) | Every test that was changed, and a second reader's view of whether it is as strict |
| [Tests that were changed with the shared record](runs/15-changed-tests-record.md) | Three rules were weaker, and are put right |
| [Tests that were changed with the fixes](runs/changed-tests-correctness.md) | The same for the changes since bfd13bc |
| [Tests that were changed with the limits](runs/14-changed-tests-limits.md) | The same for the limits of version 2 |
| [Tests that were changed with the priced search](runs/14-changed-tests-netting.md) | One was weaker, and is restored |
| [Tests that were changed with packed rows](runs/14-changed-tests-packed-rows.md) | Only their calls changed |
| Tests that were changed with [slow nodes](runs/14-changed-tests-log.md), [lots](runs/14-changed-tests-lots.md), [flat sides](runs/14-changed-tests-matching.md) and [the scheduler](runs/14-changed-tests-scheduler.md), and [for slow hosts](runs/14-changed-tests-slow-hosts.md) | Each change, and whether it is as strict |
| [19 The Market tier](runs/19-market-tier.md) | Cycles of 30 million obligations, and what went wrong first |
| [25 Reviews](runs/25-reviews.md) | Reviews by people who did not write the code, with what they left open |
| [80 Reads at one point](80-reads-at-one-point.md) | A point of several counts, in headers; funding summed by the authorities | One height; kept versions of each state machine; a fallback in the SDK (all reasoned) | An acknowledgement proves its batch and no height, and no read may wait for netting |
| [Review: Byzantine nodes](runs/review-byzantine-nodes.md) | An attempt to exhaust honest nodes from the position of their peers |
| [Review: hostile members](runs/review-hostile-members.md) | The same from the position of members |
| [Review: wrong answers](runs/review-wrong-answers.md) | An attempt to make a member, an operator or an auditor believe something false |
| [Review: netting and shaped trades](runs/review-netting-and-shaping.md) | An attempt to make netting disagree, panic or stall, and to make a shaped trade say something false |
| [Review: intake](runs/review-intake.md) | An attempt on batches, bundles, sides, the fair queue, the SDK and feeds, by members, a venue and two authorities |
| [Review: from the cut to finality](runs/review-settlement-path.md) | An attempt to make netting, dates, mandates and what waits for a lock panic, disagree or grow without bound |
| [A newcomer reads](runs/reading-by-a-newcomer.md) | Whether the README and ARCHITECTURE alone explain a shortfall and a lost disk |
| [The guide and the runbook, after the fixes](runs/guide-and-runbook-after-the-fixes.md) | Their steps carried out on real processes, and a search of the documents and the code for what the fixes left untrue or dead |
| [A hunt after the fixes](runs/hunt-after-the-fixes.md) | An attempt to break the newest fixes, and the places where they meet |
| [A hunt in the code around the state machines](runs/hunt-in-the-nodes.md) | A search, mostly by reading, for lost data, wrong answers and stalls in what the simulator does not run |
| [A second hunt](runs/second-hunt.md) | A fresh search for lost data and wrong answers, with what it did not reach |
| [A third hunt](runs/third-hunt.md) | Netting with the largest amounts, enquiries, archived days and statements |
| [A fourth hunt](runs/fourth-hunt.md) | The same in the newest fixes, and where they meet |
| [A fifth hunt](runs/fifth-hunt.md) | The whole system, divided among reviewers who had written none of it, with a table of every bug that they found |
| [A sixth hunt](runs/sixth-hunt.md) | The whole system again, with most care for the fixes of the fifth and for what it did not reach |
| [A seventh hunt](runs/seventh-hunt.md) | 0856bba, the attempts to break the first fixes of version 3, the changed tests, and what the fixes cost |
| [An eighth hunt](runs/eighth-hunt.md) | 761de822, the attempts to break the harder fixes, narrower promises, weaker tests, and costs |
| [A ninth hunt](runs/ninth-hunt.md) | b7b4bbce, restored gateways, recoveries, slow clocks, and costs under faults |
| [A tenth hunt](runs/tenth-hunt.md) | d3ae5a66, and tests that fail now and then |
| [An eleventh hunt](runs/eleventh-hunt.md) | 2bfc28eb, the long tests' orders of events, and the round's last costs |
| [A twelfth hunt: the promises](runs/twelfth-hunt-promises.md) | Version 4's promises, held against records of faults under load, and those that no run exercised |
| [A thirteenth hunt: the promises](runs/thirteenth-hunt-promises.md) | Mends, offered heads, the extra try and columns, held against records of faults under load |
| [A fourteenth hunt: the promises](runs/fourteenth-hunt-promises.md) | The calendar, default, accounts and the gateway's journal under faults, stalls on a starved host, and what the judge does not cover |
| [A twelfth hunt](runs/twelfth-hunt-gateway-and-payments.md) | The gateway's seal and payments without ids, on real processes |
| [A twelfth hunt: kinds and allowances](runs/twelfth-hunt-kinds-and-allowances.md) | Free deliveries, payments alone and mandates' allowances, on real processes |
| [A twelfth hunt: reading](runs/twelfth-hunt-reading.md) | Version 4's replicated code, where its changes meet, and random stories beside 68e3ceba |
| [A thirteenth hunt: members](runs/thirteenth-hunt-members.md) | Repos, funding, the feed, downloads and ISO 20022, on real processes |
| [A fourteenth hunt](runs/fourteenth-hunt.md) | Coupons, redemptions, parts of reservations, defaults and forward sides, on real processes and in stories |
| [A fifteenth hunt: the promises](runs/fifteenth-hunt-promises.md) | Coupons, credit, two gateway hosts and recoveries with accounts, on real processes under faults |
| [A fifteenth hunt](runs/fifteenth-hunt.md) | Parallel netting, reused buffers and gateways after a recovery, on real processes, and a second reading of changed tests |
| [A fourteenth hunt: the gateway](runs/fourteenth-hunt-gateway.md) | Its journal, archive, client accounts and credit, with restores, kills and two hosts |
| [The first full run of version 4](runs/first-full-run-of-version-4.md) | Each failure on an overloaded host, and the bug that one of them showed |
| [Full runs after the fixes](runs/full-runs-after-the-fixes.md) | Each test that failed in them, with its cause, and the tests that are run by hand |
| [Tests that fail now and then](runs/tests-that-fail-now-and-then.md) | Many runs on oversubscribed cores, and the cause of each failure |
| [Full runs of version 2](runs/full-runs-of-version-2.md) | The long suites on a host that lost most of its cores, each failure, and what the new guards cost |
| [Full runs of the real market](runs/full-runs-of-the-real-market.md) | Each run of the suites on a starved host, two cures that failed, and the fresh seeds |
| [Two stalls that were none](runs/two-stalls-that-were-none.md) | Two fault tests that a watchdog ended on a busy host while cycles still settled, and where the surplus of a rebuild over 10 Mbit/s goes |
| [What one message can cost](runs/message-costs.md) | Estimates of processor time, memory and disk, and the tests of each limit |
| [Performance of version 1](runs/performance-of-version-1.md) | The manual's figures until 68e3ceba: beside PostgreSQL, against the targets, on 15 hosts, and at a million a second |
| [Timings of version 2](runs/timings-of-version-2.md) | Runs on a quiet host, with the targets met and missed |
| [Timings with drafts](runs/timings-with-drafts.md) | The gateway, a day beside PostgreSQL, distance, the market's hard days and large books, with the targets met and missed |
| [151 The last timings](151-the-last-timings.md) | Version 4 beside 68e3ceba, b46afb6 and PostgreSQL; T+1, sustained rates and recoveries at full volume; and the runs that failed |
| [Every change and fix, by release](runs/changes-by-release.md) | The full lists that the changelog had |
| [Reading the manual](runs/reading-the-manual.md) | Ten questions that a model answered as a newcomer, from the manual alone, and the corrections |
