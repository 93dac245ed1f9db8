# Layout and words

## The problem

`internal/` had about 35 folders side by side, with `council` next to `console` and `crew`, so the tree said nothing about the design.
The code also spoke a private language. A settlement engineer who searched for "auth token", "audit log", "equivocation" or "state sync" found
little or nothing, and several words had two meanings: "machine" was a state machine and a host, "statement" was what a node signs and what a
member is given, and "order" was a ledger transaction, a sequence, and what a log does.

## The layout

The folders are now seven wings: lab, tools, server, replica, storage, core and base. Each may import only those after it.
[internal/README.md](../internal/README.md) says what belongs in each, and `TestEachWingImportsOnlyThoseAfterIt` holds the order.
No dependency had to change for that.

`group` became the package `replica`, at the top of its wing, since `replica.Node` and `replica.Follower` say what they are. A folder
`replica/replication` would have repeated itself. Each wing's sentence is in a README and not in a `doc.go`, which would have made six empty packages.

## The words

The rule was to take the field's word, and to give each word one meaning. The glossary in [ARCHITECTURE.md](../docs/OVERVIEW.md) defines them.
Earlier entries of this journal keep the words in which they were written, so here is the key to them.

| was | is | was | is |
| --- | --- | --- | --- |
| machine | state machine, or host | desk, witness | batcher, batch verifier |
| pass | auth token | crew, foreman, tenure | shard placement, scheduler, lease |
| liar, lie, conviction | Byzantine node, equivocation, evidence | door, gate, room | admission filter, limiter, quota |
| tape, frame, anchor | audit log, audit record, signed head | crowd, lobby | eviction pool, handshake pool |
| testimony, conclusion | outcome proof, outcome | charter, docket | governance, motion status |
| edition | configuration version | guest, stranger | outgoing validator, unauthenticated client |
| horizon, retired day | retention cut-off, archived day | switchboard, vault | shard router, cold storage |
| eve, survey | balance check | outline, piece | manifest, chunk |
| order | ledger transaction | patience, mark | timeout, watermark |
| statement, by a node | claim | level, jump | caught up, state sync |
| share, of a shard | contribution | credit, debt, of disk | storage quota, storage charge |
| term, in consensus | period | hopeful, covered, certain | optimistic, pre-locked, guaranteed |
| hand in, left out, lacked | submit, excluded, shortfall | swamp, gagged, rumour | flood, dropping, unattested payload |
| idle rows | no-op rows | group, ordering, mesh, tally, serve, pin | replica, consensus, transport, quorum, apiserver, tlspin |

Some choices needed thought.

- A frame is an *audit record*, and not a plain record, because a state machine's history and a replay's output are already records.
- A shard's share of a cycle is its *contribution*. "Partition" is a network fault here, and "slice" is Go's.
- "Claim" was already in use for a signature to be checked, a row in flight, an exemption from a budget and a lock on a folder. Those
  were renamed to make room, for example `edsig.SignedDigest` and `apiserver.InFlight`.
- "Junk" stays, because the API has a field of that name. So does "inquiry", since a balance inquiry is a bank's own term.

Nothing that is signed, stored or sent changed. So the old words remain in the API (`Pass`, `Order`, `PlaceOrders`, `ReadTape`, `Docket`, `edition`,
`left_out`, `lacked`), in signed labels, in the names of slots, in `*.tape` files, and in most of the commands' JSON. Their comments give the new word.
Two metrics changed: `korvane_lies` is `korvane_equivocations`, whose alert is `KorvaneNodeEquivocated`, and `korvane_idle_entries` is `korvane_no_op_entries`.
`korvane evidence --json` has the keys `signer` and `reported_by`, and `korvane status` says "has equivocated".

## How it was done, and what went wrong

A search and replace could not work: `Pass` was an auth token, the passing of a motion and a message of the API. So identifiers were renamed
through `go/types`, from a table keyed by folder, kind and type. The program looked up every use again under the new names, so that a new name could not
silently shadow another. It found four collisions, which got other names. It was a tool for one day, and is not kept.

Comments and messages went through phrase rules, and were then read. The reading mattered. The rules made "work that has no ledger transaction" of "work that
has no order", "a busy host" of a busy state machine, and "a claim's balance" of a member's statement. The table itself made mistakes too: it turned the function that adds
a curve's order into `plusTransaction`. Tests caught rules that had reached into a JSON key in a test script and into the text of the OpenAPI description.

## What was checked

`protocol/testdata/vectors.json` is the same to the byte. A history exported by the program of commit e02edf0, the last before the move, passes the audit of the renamed program.
