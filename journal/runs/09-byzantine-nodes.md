# Liars, hostile members and strangers

The state machines had been tested against lies, but not the processes round them. So we gave nodes real keys and
had them misbehave (`test/liars`), and attacked the public port (`test/hostile`). No lie ever produced a second
certificate, a split, or a wrong answer to a member. What broke was cost: work and memory that a liar or a stranger
could cause for nothing.

All figures are single runs on a shared 32-core machine with a load average of 60 to 220, four threads to a node.
Sizes can be trusted. Times are several times those of a quiet machine, and small differences mean nothing.

## How the liars work

`test/liars/liar` runs the shipped node, and stands between it and its links. It rewrites, re-signs, drops and adds
messages, starts a twin on the same keys, or takes over the public port. A test fails unless each liar's log shows that
each lie was sent, and, for lies in a block, that the group built on that block. That rule caught our first twins, which
passed every promise because the second twin had never caught up, and so had never voted.

Each run has two lying authorities, a lying replica in each ledger, or both, and its record passes `korvane check`.

| lies | result |
| --- | --- |
| both verdicts; other digests; other answers; false receipts | no effect; the liars are convicted, and nobody else |
| twins; two blocks for one round; empty blocks and silence | cost rounds |
| an obligation in a second shard, or altered | no honest authority vouches |
| early cuts and deadlines; one signature posing as five | no cycle closes early, no attempt is given up |
| junk, old entries, old messages, damaged messages on every topic | no effect |
| spoilt or withheld blobs and checkpoints, invented offers | a wiped node of each group rebuilds |
| false refusals, acknowledgements, statuses, positions and verdicts | the SDK believes none |
| a replica asks for the other ledger's legs | refused on every topic |
| a whole ledger says "locked" to some and "refused" to others | one verdict; all four convicted, also after a restart |

## Bugs

| attack | before | after | fix |
| --- | --- | --- | --- |
| Liars forward and propose rows with bad signatures, forged attestations and old entries | **stall**: no progress for 91 s, and 4.1 GB of disk | worst finality 1.7 s | 1 |
| A liar sends a share of 32 million empty items, and ever new lists for coming numbers | 1,306 MB | 103 MB | 2 |
| A liar has batches stored and never ordered | all 219 MB kept, and a log line each | 62 MB, one line | 3 |
| A liar asks for a large blob 64 times at once | 693 to 874 MB | 417 to 580 MB | four replies at a time |
| A corrupt ledger attests receipts that nobody asked for | ordered and ignored without end (found by reading) | not offered | `Inbox.Limit` |
| A lying node shows a member's pass to the others | could fill that member's share everywhere (found by reading) | refused | 4 |
| Six requests of 4 MB of empty rows, with or without a pass | 1,666 MB | 115 MB | 5 |
| Then 200 long bodies that never end | 2,781 MB | 180 MB | 5 |
| Then 50,000 calls with no body, 40,000 unread answers, 9,000 idle connections | the run timed out before them | 227 MB; a newcomer is served at once | 5 |
| A member hangs up on each `Reserve` while a ledger is down | no limit short of the one shared by all | 2,048 open at each authority | rows keep their room |
| A malformed or oversize request | the library's error, with no reason code | `MALFORMED`, `TOO_LARGE` | 5 |
| A panic in a handler | swallowed by `net/http` (found by reading) | ends the process | |

One failure was the replay's. A read may lag, and a new reader was shown a true moment from before the accounts were
opened, which the record cannot express. Each reader's record now begins at the opening balances. A liar serves that
very moment in `TestMembersAreNotDeceived`.

1. **Forged and spent entries.** A node now checks the rows that a peer forwards, and drops entries that its machines have
   already taken. It remembers good signatures, so an honest row is still verified once at each node; where it came in
   through the API, once instead of twice. A lying proposer can still put anything in its own block. Since nobody else
   ever proposes a forgery, the first one ends the block for its stream, and a block has at most 2,048 entries.
   We considered voting against such blocks. That puts the checks before the vote in every honest round, and a liar
   could use valid old entries instead.
2. **Memory.** The inbox kept the items of each signer's first word for a number. But the tally forgets a signer's
   oldest shares, so a liar could have any number of first words. Now only its last is kept. A list may not have many
   more items than it has room for hashes.
3. **Credit.** An origin may have 64 MB stored at a peer that the log has not ordered. Debts are forgiven after an hour,
   since an honest origin drops batches when it crashes. Checking rows before storing them would have put the disk
   after the signatures in every acknowledgement, and stopped only batches with bad rows.
4. **Passes.** A pass may now name one node, and the SDK's do. Sharing capacity by address instead would have given
   more to a member with many addresses.
5. **The door** (`internal/serve`). A request's first kilobyte nearly always has its pass, so it is charged to a member, or
   refused, before the rest is read. Strangers cannot be given a fixed allowance, for then the idle would keep everyone
   out. Instead a newcomer pushes out the oldest call or connection of whichever address has the most. Rows are counted
   before they are decoded. We first waited for every answer to be sent. That cost a frame, and a one-row read went from
   about 415 to 475 µs of processor time. A member's first four connections are now spared it: 435 against 460 µs, and
   595 against 600 µs to answer. Over a whole replay the difference was lost in the noise (37, 37 and 45 s of
   authorities' processor time before; 31, 42 and 44 s after).

## Floods

One member keeps 24 calls of the largest size under way at every node for eight cycles of a second, beside 500 honest
obligations a cycle with reservations. A second honest member, who never retries, was not once turned away.

Two changes came of this. One member may have 2,048 requests or orders under way at a node, where it had 16,384, since
cut-offs and locks queue behind them in the log. And decoding, signatures and reads each run on a share of the cores,
with only a few pieces of any one member in line. Before and after ran side by side, at a load of about 200; the last
columns are a later run alone, at about 150. All are in ms.

| flood | worst finality, before | after | alone: latest cut | finality p50 / worst | acknowledgement p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| good rows | 787 | 629 | 256 | 221 / 602 | 146 / 380 |
| bad signatures | 1,385 | 1,259 | 182 | 277 / 409 | 155 / 255 |
| retries | 1,450 | 1,422 | 248 | 310 / 577 | 242 / 744 |
| reads of 4,096 statuses | 2,883 | 1,594 | 98 | 156 / 204 | 81 / 152 |
| reads of a cycle | 283 | 182 | 40 | 61 / 93 | 25 / 53 |
| reservations | 3,787 | 1,599 | 100 | 195 / 342 | 63 / 133 |
| transfers | 1,679 | 959 | 38 | 133 / 190 | 24 / 49 |

So a flood does slow a cut-off, by the cores that it takes, but cannot hold it up. With the flood and all 15 nodes on
two busy cores the latest cut was 5.2 s.

## Fuzzing

`FuzzEndpoints` and `FuzzPeerTopics` run one authority and one replica of a live cluster inside the fuzzer. Each input is
also tried in 40 damaged forms, and again with good signatures. In 100 s they ran 1,127 and 20,681 inputs, and found nothing.

## What is left

- History is not rationed. A member, or a liar that repeats members' rows, can add valid rows and retries as fast as its
  share allows, and they are kept for ever. That needs a quota or a fee, which is for the cooperative to set.
- A liar can waste 1.5 GB of each peer's disk a day in batches that are never ordered, and 64 MB more at each restart of
  that peer. Nothing deletes them.
- A lying proposer's block of valid rows, or of valid old entries, is checked in full. Only the block's size bounds that.
- Two votes for one round of the log are harmless, but are not kept as evidence. Only statements are.
- Shares are by member, so a dozen members in league can fill a node, and many addresses can saturate its network or
  its TLS handshakes.
- One row that protobuf or JSON cannot express, such as a negative amount, makes its whole request `MALFORMED`. The SDK
  never sends one.
