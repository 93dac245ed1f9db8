# 20. Governance: a network that changes

Every machine and process took the genesis to be constant. Members, keys, securities and rules must now change while
obligations flow, with the shards, the council and the ledgers each at a different place in their logs. Most of the
choices below were made by argument, and the losers were not built. Figures are given only where something was measured.

## Who decides that a motion is enacted

The obvious place is the council's machine. But a shard must know the edition at each batch, and may never wait for the
council, which may be netting, or in another process. So the decision is a small machine of its own, `internal/charter`, that
reads only ballots and cuts. The council and each shard keep a copy. The price is that each copy verifies each ballot.

## Cuts and the schedule

After an outage the clocks say up to 32 cuts at once. If the first enacts a longer cycle, the rest would close cycles whose
cut-offs are now hours away, and the next true cut would be hours late. A cut's root therefore counts the changes of
schedule, and one with an old count closes nothing. A cut that closes several cycles closes them all under the old edition.

We guessed that random faults would bring this about. In 300 governed seeds they did not once, so the simulator now
puts the clocks forward after a motion on the cycle's length. With the check taken out, seed 13 fails.

## A batch that is checked under one edition and ordered under another

| option | why not |
| --- | --- |
| the shard verifies signatures again for members whose key was ever replaced | it costs those rows a second verification for ever, on the shard's one goroutine |
| the shard drops a batch of an old edition | every amendment would stall all the batches in flight, and a retry under an old key could never be answered |
| the batch flags the rows signed with old keys | it needs the edition as well |
| **the batch names the edition by whose keys all its rows are signed** | chosen |

The shard then needs no signature: a row is stale exactly if a party's key has been replaced since that edition. A retry
under an old key is just a batch that names an old edition. Suspension and delisting are left to the shard, so they are
answered with proof, and what witnesses check only ever grows.

## Refusals from a node that lags

Three authorities were enough to believe `UNKNOWN_MEMBER`. Two liars and one that has not seen the admission are three, and
the obligation may be saved all the while. Asking for five would serve at the council, but not at a ledger, where all four
replicas may be behind. So a pass says which edition the caller has, a node that is behind it says `NOT_READY` in place
of such a refusal, and the SDK believes one only after five authorities have no later edition. That costs five small calls
for each call with such a row, shared between concurrent calls, and such a refusal from a ledger now needs the council to be up.

## How a client knows that an amendment was enacted

Five approvals do not show it: the motion may have lapsed or been void, and they say nothing of the cycle. A proof of the
amendment's step in an instruction would, but its signatures are gathered when asked for, and by then those keys may be
retired. So the authorities sign each amendment once, and the log orders and keeps that seal. The ledgers do not wait for
it, since the lock of the next cycle may name the new accounts.

## Which rules a late cycle has

Its own. With the latest, an outcome would depend on how long a ledger had been out of reach. A halt is the exception, or it could not stop a
backlog, and a resumption could never start one. Ledgers are told at the cut and not when settlement gets there, or a stolen
key would stay good for the whole of a halt. Suspension and delisting became exceptions too, after [a review](runs/25-reviews.md).

## The cost of an edition

Each machine makes its own, on the way from the cut to the lock. With 6,000 members and 100,000 securities
(`BenchmarkAmend`, on a machine with a load of about 200; the approvals were already verified):

| | time | memory |
| --- | --- | --- |
| indexing an edited genesis afresh | 77 ms | 15 MB |
| sharing the genesis's indexes: a change of rules | 3 µs | 1.3 kB |
| an admission | 0.34 ms | 0.4 MB |
| a listing, which copies the list of securities | 1.6 ms | 2.0 MB |

A snapshot holds all the amendments, and a restart makes each again. That is fine for thousands, and nothing bounds their number but the operators.

## A mistake

A motion's note was first required to be printable. Which characters are depends on the version of Unicode that the compiler
has, so two releases could have disagreed on whether a ballot counts. Now only control characters are refused, and the note is quoted when it is shown.

## Evidence

10,000 governed seeds of the simulator pass against a model that shares no code with the charter, and it catches four planted
bugs within 35 seeds. `test/governance` tries each change with four approvals and then five, on real processes under a light load, with kills and wipes between.
