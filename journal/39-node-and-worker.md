# 39. The parts of a node, and the worker as a program of its own

## The problem

`authority` was two programs in one struct. Four of its fields were nil in a worker, and code asked `a.council == nil` to find out which program it was in.
`replica.Node` had 91 methods. Six callbacks were assigned to it after it was opened, and two more to each follower. It also held the shard router, a worker's
view of the log and the search for stray batches, none of which a ledger needs. The 18 numbers of the messages between processes were in seven files.
No test ran a whole node without waiting for real time.

## What was chosen

**Three packages for an authority.** `authority` is the council process, `worker` is the worker, and `shards` is what both run. They differ in the four methods of
`shards.Process`. The code that passes calls on to workers stayed in `shards`, because `Submit` splits one call between its own batchers and other processes.
A worker says that there is nowhere to pass a call on to. A second `Submit` for the council process would have repeated the most delicate part of intake.

**A node is a set of named parts.**

| part | job | methods |
| --- | --- | --- |
| `Self` | the seat, links, clock, tasks and signing guard, which every part has | 12 |
| `Orderer` | gives entries to the log, and holds the log for a cut | 5 |
| `Followers` | offers the state machines' checkpoints, and prunes the log behind them | 5 |
| `Attester` | signs claims, and gathers shares | 31 |
| `Fetcher` | keeps blobs, and gets blobs and chunks from peers | 14 |
| `Registrar` | follows the roster | 18 |
| `Health` | readiness | 5 |
| `EvidenceFile`, `ProposerRecords` | what peers have done wrong | 5 each |
| `Node` | joins these, runs them, and vets forwarded entries | 10 |

The parts are fields, so a caller writes `n.Attester.Say`. Embedding them would have changed no caller, and would have left a node with all 91 methods.
A package for each part was not tried. An inbox uses the insides of three parts, and those would all have had to be exported.

The callbacks became three interfaces that are given to `Open` or `OpenMirror`: `Role`, `Siblings` and `Mirror`. A follower is given a `Setup`.
One assignment is still made after construction, inside `Open`. The log asks the registrar about handovers while it opens, and the registrar steers the log.

**The clock.** The time of day was already passed in. For timers we chose `testing/synctest` over an interface for clocks. CometBFT and `context.WithTimeout` use package `time`
whatever we pass in, so an interface would have driven only half of a node. The one thing that went round the links, reading a peer's notice, is now passed in too.
`timers_test.go` runs four whole replicas, with CometBFT and real disks, on the fake clock. Six minutes of their time took 0.7 s, and one replica asked exactly 3,000 times in
five minutes for an instruction that was lost. These tests are not deterministic, because Go still chooses the order of the goroutines.
Under the race detector they failed in two ways. The test's own links delivered before the handlers were set. And once the detector itself crashed: Go 1.26 gives all of a
bubble's timers one race context, which two processors can use at once. That cause was read from the runtime's source, and not proved. The tests now run on one processor.

**One eviction pool.** The peer port's pool of handshakes was a second copy of the API's. They differed in one rule. Among owners with equally much, the peer port
closed the oldest connection, and the API closed whichever a map gave first. The shared pool has the first rule, since a crowd with one connection from each address could
otherwise push out a peer that had only just come.

**Caches.** A batch verifier's memory of 1,024 batches is now golang-lru's. A batch that it forgets on purpose now frees its place, which it did not before.
The worker's blocks and the lists of outcomes are bounded by bytes, which golang-lru cannot do. The scheduler's two generations of ordered batches hold half a million hashes,
and a linked list would about double their memory (reasoned). Those three stay as they were.

## What else changed

A ledger replica no longer listens for the three messages that only its own workers could send, since it can have none. No message's number or encoding changed.
