# Workers on other machines

Intake costs every authority about 38 µs of processor time for each obligation, nearly all of it checking signatures.
At 100,000 a second that is four cores for intake alone, in the process that must also order the log and net 30 million
obligations. The shards already shared nothing, so the question was how to put them elsewhere without making the log,
the cut-off or the operators' lives any harder. [WORKERS.md](../docs/operators/WORKERS.md) says how it works now.

Every figure here is from one machine of 32 cores that others were using, with a load of 70 to 140, and with all 22 or 29
processes on it. Processor times are rough and waits are much rougher. The figures from separate machines are in
[PERFORMANCE.md](runs/performance-of-version-1.md). Options without figures were turned down on paper, and never built.

## A worker is a node with a borrowed log

| option | why not, or why |
| --- | --- |
| a node of its own for each shard, with its own blobs, links and folder | A shard could be deleted with its folder. But an authority of one process would have had a sync and 24 connections for each shard, and another layout on disk. |
| the council process relays between workers | All the bulk would cross the one process that cannot be divided. |
| **a worker is the same node, whose log is a tail of its council process's** | Followers, checkpoints, rebuilding, the tally and the API are the code that was already tested. One process is just the case with no workers. |

The price is that a process which gives up some of its shards keeps their batches, until it is emptied.

The plan was to send a worker only the entries that its shards read. It gets whole blocks. A checkpoint is due after so
many bytes of log, and all replicas must count alike. The log is also small: 800 batches a second of some 400 bytes. And
shards soon came to read motions and horizons too, which a filter would have had to be taught.

Nothing above the links knows of workers. A message is still sent to an authority, and a switchboard below reads which shard
it concerns. A call has no such mark, since a blob is named by its hash alone, so it takes the shard from its context.

## Who holds a shard

A saved assignment with commands to change it would need a store, an operator's call, and a story for a council process
that has lost its disk. Instead the holder is a function of the last reports: the highest-numbered live process that offers
the shard and has caught up. Adding, moving, replacing and standing by are then one rule, and a restart has nothing to recall.

Workers hold their authority's keys. Keys of their own, certified by the authority's, would have put a certificate in
every attestation and a list of revoked workers in the log. As it is, the other six and every offline verifier see one signer.

## Pruning

The first thought was to keep a fixed number of blocks for absent workers. That fails if every authority's worker for a
shard is away for long enough: all prune, and no checkpoint anywhere reaches the log again. So authorities tell each other
where their checkpoints begin, and the log is kept back to the fifth highest of the six. Three of those five are honest,
which is what a rebuilding needs. With too few, pruning waits.

## The share of a cycle

A share is counted as one sequence, of obligations and then cancellations, and asked for by position. A piece is therefore
the same bytes at every authority, before the cut or days after it, and one call serves a council process's own worker and
its peers alike. To ask for "whatever is new" would have been simpler for the first, and would have given the others nothing
to agree on. Pieces double from 4,096 to 65,536 while they come at once, and fall back when they do not.

Peers are asked through their council processes, which pass the question to their workers. That is a hop more, at a dozen
bytes an obligation, and spares every council process a link to every other authority's workers.

At 10,000 obligations a second in cycles of 50,000, the median time to finality was 36 ms in one process, and 38 ms with
the shard in a worker. The median acknowledgement took 26 ms in both.

## How many batches

A batch costs every council process five signatures and a place in a block, however few rows it has. Eight shards and
seven origins at the old interval of 10 ms could make 5,600 a second. Two things hold that down: an origin's interval grows
with the shards and the origins that are active, to give about 800 in all, and SDKs prefer one origin for each shard.
A fixed origin would do all the members' side of that shard while six idled, so it changes every 200 ms.

With 8 shards on 2 workers, 10,000 obligations a second for 15 s, and a call every 2 ms:

| | batches | acknowledgement, p50 and p99 | load at the start |
| --- | --- | --- | --- |
| neither | 7,391 | 3.1 s, 10.8 s | 72 |
| the longer interval | 10,267 | 0.9 s, 2.1 s | 109 |
| both | 8,450 | 87 ms, 311 ms | 143 |

These are single runs on a machine that was short of cores, and do not show how much of the difference is the design's.
They did correct a guess. Without either measure there were not more batches but fewer: an origin has only three under
way, so the system slowed down until they were large. With a call every 12 ms, which itself allows only 670 batches a
second, no variant was reliably better.

## What it costs

At 25,000 obligations a second, with 8 shards on 2 workers, each worker used 25.5 µs for every obligation of the whole
network, two thirds of it in signatures. The council process used 0.4 of a core, of which reading its links was 31% and no
part of serving workers stood out. At 10,000 a second it used about as much: its cost follows batches and blocks, not rows.
600,000 statuses were read from three authorities each in 1.7 s, at about 7 µs of a worker's time for each.

## What the fault tests found

All of `test/faults` passed at the first try with two workers at every authority. Two tests of `test/liars` failed, and
both were right.

- **A liar could fill twice the disk.** The credit for batches that are stored and never ordered was for each process, so
  two workers took 125 MB where the limit is 100. An authority's processes now divide it, down to 16 MB each.
- **A cluster that was opened again never became ready.** It had forgotten its workers, so every authority looked for the
  shards in its council process, and no peer had the batches there either. The folder now remembers them.

Reading found a third. A piece of an old cycle was read under the shard's lock, and the last piece reads a record for
each batch of the cycle, so a liar who kept asking could have held up every block. Those are now read from the records
alone, on a quarter of the cores.

## What is left

- A batch is ordered on the word of five that they hold it, however long ago they said so. If a lying origin keeps that word
  back until all three honest holders have moved the shard or lost their disks, the shard waits for a batch that nobody
  offers. Three lost disks could always do that, but moves make it likelier. The word [now lapses](runs/25-reviews.md).
- A council process remembers only the last quarter to half a million batches that its workers took. A liar can have an
  older one ordered again, to no effect, at about the cost of a new one.
- A worker's key file has the vote key, which it never uses.
- A rebuilding takes a shard's history from the other authorities, even when its old place is in the same rack.
