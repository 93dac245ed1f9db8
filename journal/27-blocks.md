# What one Byzantine proposer can cost

A review found two attacks by a single node. It proposed one old, genuine entry 2,048 times in a block. Every follower fetched
the entry's blobs for each copy before its state machine saw any, so all honest nodes passed 2 GB and died, and died again at each
restart. And it proposed random bytes dressed as members' rows. Every entry that was given to a state machine went into its audit
log, so that added 460 to 1,300 GB a day to permanent history, and the audit passed.

Both had one cause. The follower decided what to load and what to keep without asking the state machine, which alone knows.

## Memory

- **Refuse bad blocks in the consensus.** A stale entry is stale only by the state machine, and that runs behind the log on
  purpose. Voting would have to wait for netting. Not built.
- **Give the state machine one entry at a time.** Readers would see half a block, or wait while a blob is fetched. Not built.
- **Ask first, and cap the bytes.** Chosen. `machine.Load` checks an entry's signatures, asks `Wants`, and only then fetches. A
  stream ends for the block once it has brought in 32 MB. The limit is for each stream and not for each state machine, because the
  council and every shard must be given the same cuts and ballots.

The statement that a long entry is stored named only the blob. So an old blob could be paired with the next instruction, and be read
before the mismatch showed. It now names the entry's slot too.

**Two wrong turns.** The first version asked `Wants` before it checked signatures, to save the checks on stale entries. The simulator
failed at once: its own model says that a forgery ends its stream, and an unwanted forgery no longer did. Checking first also catches more
junk, and the log checks the same signatures anyway when it clears its pool.

The second was a limit of 128 entries for each stream. On reading it again, a proposer could put 128 old cuts before the true one.
The pool would take the true one for ordered and refuse copies for about a second, and nothing in the block would be provably
wrong. The limit saved only signature checks, which the log's 2,047 entries already bound, so it was removed. The same trick had always
worked on orders and ballots, behind one bad row. An entry that is passed over in that way now goes back into the pool.
Both attacks were reasoned, and are tested on the state machines and the pool, not on real processes.

## History

A state machine calls `Ignore` on an entry that changes nothing, and `machine.Rows` notes which rows were taken. The default is to keep an entry: a
forgotten call then wastes disk, whereas the other default would lose history. Every story test gives its second copy of each state
machine only what was kept, and fails if the two part. The audit encodes each frame again from what had an effect, and compares.

CometBFT's block with a handover is kept for ever, as proof of the validators. A Byzantine proposer could have filled it with 3 MB,
so a handover now has its block to itself.

## Whom to blame

CometBFT checks only that the proposer's address in a header is some validator's, so a Byzantine node could write an honest one's.
And the proposer of the deciding round may be honestly repeating another's block.

- **Check the address against the round, unless an earlier round had a quorum for the block.** That makes a vote depend on which
  earlier votes a node has, which is a change to the consensus's rules. Not built.
- **The maker signs its entries, and the signature is the block's last transaction.** Chosen. It costs one signature and one check for each
  block, and needs no state.

Junk is only what no honest node can propose. Three honest cases looked like it. A row or a ballot may be signed by a key that was replaced
after its proposer checked it, so former keys are tried. An entry may be signed by a roster that the proposer knows and the log has not
reached, so a proposer now checks its entries by the block's own epoch. And a proposer never reads a blob, so a blob that does not fit
blames nobody. Every test with Byzantine nodes fails if any node's log names an honest one.

## Batches of old rows

A Byzantine authority hears members' rows, and could batch them again for ever. Each batch was ordered, which repaid its storage quota.
Its answers need five signatures, so it cannot simply be dropped.

- **Each verifier keeps its own count.** After restarts the counts differ, and an honest origin cannot know when it will be refused. Not built.
- **The shard keeps the count.** Chosen. All see the same number, so an honest origin stops taking such rows 65,536 before its peers would
  stop it. Each row that is saved repays every origin one. If it repaid only its own origin, a member who sent each row to all seven would drain six.

A verifier also stored a batch while it checked it. It still does, for speed, until that origin has sent one bad row.

## Measured

Single runs of 15 processes on four cores of a busy machine. "Before" is this code with the new checks taken out.

| attack | an honest node | before | after |
| --- | --- | --- | --- |
| a full batch 2,047 times in each of three blocks, then a restart | peak memory | 2,732 MB | 66 MB |
| a long instruction of 400,000 obligations, likewise | peak memory | over 2 GB in the review | 195 MB |
| 200 MB of junk at a ledger | blobs | 163 MB | 0.1 MB |
| | the export | 166 MB | 0.7 MB |
| | the longest log | 44 MB | 56 MB |
| 200 MB of junk at the council | blobs, and the longest log | not run | 1.0 MB and 57 MB |
| full batches of old rows in one of eight shards | blobs | not run | 43 MB, and then refused |

On one core the costliest blocks take 0.33 s (2,047 batches of five signatures each) and 0.79 s (36,864 new orders, a little over 3 MB).

## Forwarded entries that have no effect

A later review saw that a Byzantine node need not propose at all. It can forward genuine entries that have no effect, such as rows over a quota, and honest
proposers fill their blocks with them. In a test with a simulated clock, a node took all 17 MB that one peer sent in 10 s.

- **Teach the vetting every reason for which an entry can have no effect.** It would have to follow quotas, ballots and readings behind the state machine, and the next kind of entry would be missed. Not built.
- **Charge the forwarder of each entry that had no effect.** A Byzantine proposer could order copies first, and an honest forwarder would pay. Not built.
- **Charge every forwarded entry, and let every effect repay every peer.** Chosen. It needs no record of who sent what. A copy that is ordered first repays the honest forwarder as its own entry would have.
  The price is that a Byzantine node can add as much as the real traffic takes.

Only entries that no quorum has signed are charged, so no batch, cut or receipt can be refused in this way. A refused peer still proposes its entries in its own turn, also in an idle group.

The same allowance bounds the signatures that a peer can have us check. So that check left the link's reader, where it held up the forwarder's votes and was charged to their budget.
Sending such entries on the bulk lane would only have moved the charge to the lane that carries long proposals. The test shows that the reader does not wait. Nobody has made an honest node slow in the old way.

## A copy that is ordered first

An authority sees every batch before it is ordered, so a Byzantine one can send the same rows in a batch of its own. If that wins, the member's rows save nothing, and counted as retries.

To excuse every row that was new when it came would let a member send one new row a thousand times at once. So the honest origin notes which positions other origins' batches fill while its own
is on its way. A row whose obligation has one of those positions is excused, once. It earns nothing, and the origin's own budget was repaid by the same saving, so the bounds on history stand.
Nothing is looked up unless a row saved nothing. A cancellation has no position of its own, and is not excused. The test is of this bookkeeping, on a real shard. No cluster test has a node copy batches.

## A batch that only stopped processes hold

Five authorities sign that they have a batch, and at most two are Byzantine or have lost data. Progress is promised while five honest authorities are up. Any two fives of seven share three.
So three honest signers are up, and one that is a single process has the batch. With workers an authority can be up while the worker that signed is stopped, and that
costs nothing of the fault budget. The stall was therefore within the budget: a Byzantine origin holds a batch back for up to three cycles, and three authorities stop a worker in that time, as in a rolling upgrade.

- **Let five authorities vote to skip a batch that nobody offers.** Five workers may have applied it and signed its acknowledgements before they stopped. Those who are up cannot tell, so this would lose acknowledged obligations.
- **Store every batch at the council process too, before signing.** That is the only complete cure, since any number of workers may crash. But all rows would pass through the one process that cannot be divided. Not built.
- **Copy only the batches that are still not ordered after 5 s.** Chosen. The origin can no longer stretch the window, and honest traffic is copied only while the log is stalled.

What remains is three authorities losing the same shard's worker within about 6 s of one batch. It waits for a restart and loses nothing, and PROMISES.md now names it beside the condition for progress.

## Left as it is

- A proposer of junk keeps its turn until the operators replace it. With 200 MB of junk, the slowest cycle of each of four runs took 0.4 to 1.3 s to be final.
- The log is pruned only behind the node's own state machines. While one is stuck, a Byzantine proposer can make the log grow.
- Batches that are stored and never ordered are bounded, at 1.5 GB a day for each origin, but never deleted. The blob store only appends.
