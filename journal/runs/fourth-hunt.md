# A fourth hunt

## The SDK, the commands and the tools

One reviewer, who had written none of it, read every change to these since 3704da1, and then the code around those changes. The hunt was short, and all of it was reading: no test was written or run. It found nothing.

- **The audit's newest checks,** for an honest history that they would fail, and a forged one that they would pass. An amendment reaches a ledger before any reservation that is signed by its new key.
  A ledger locks no request whose terms are bad, so none escapes the check of its signature that way. No block commits two cycles, so `--balances` misses none. Also the comparison of cuts and verdicts, and shards' reports.
- **An export's files:** the choice of a length beside liars and laggards, shared downloads, the reader's checks of the chain and the epochs, and how files are staged, added and replaced.
- **Funding,** where its fixes meet: overruns, early cycles, holds, bars, the second count and the reads that a commit begins.
- **The rest of the SDK's answers:** polls, statuses, cancellations and requests to cancel, holds, lists of sides, feeds, positions, reservations, mandates, cycles and proofs.
- **Commands:** those for trades, holds, payments, reservations, outcomes, statements, funding, evidence, export and audit, with their exit codes and files of trades.
- **Statements** in every format, the saving of a genesis with its handovers, and the console's server with its caches.

**Not reached.** The SDK's outbox, bundles and roster. `demo`, `up`, `replay`, `status` and `may-destroy`. The console's login and most of its page, and the audit's books of dates, holds, sides and mandates.

## The replica: checkpoints, archives and standbys

One reviewer, who had written none of it, looked for lost data and wrong answers in internal/replica and internal/base, chiefly where the latest fixes meet. It was a short hunt, and all but the two tests below was reading.

| id | what was found |
| --- | --- |
| [days-standby-not-loaded](../bugs/days-standby-not-loaded.md) | While a standby was still restoring its checkpoint, the scrub forgot a known loss, and a move took recent days to the archive folder. |

It has two tests that failed before its fix.

**Read, with nothing else found.** Taking, offering, lending and restoring checkpoints, and work that is given up as outdated. The lists of archived days, pairing, cold storage and the fetching of blobs.
The signer, the WAL, the block store, the driver and the fetching of blocks. The attester and its tally, the registrar, readiness, both answers of `may-destroy`, and how shards are given to holders and standbys.
In internal/base: wire, watermark, steadyclock, wary, tlspin and parallel.

**Not reached.** The transport, package pace, the configuration, the inbox beyond its latest changes, the log's engine, pool, periods, rescue and backfill, and the rest of internal/base. Nothing was run on real processes.

## The state machines and what the API answers

One reviewer, who had written none of it, read the latest fixes in the protocol, the state machines and the servers, and the code in which they meet. It was a short hunt, and nothing was run on real processes.

| id | what was found |
| --- | --- |
| [edge-outlook-from-a-new-holder](../bugs/edge-outlook-from-a-new-holder.md) | Open amounts and overruns were read from a shard that was still catching up with its last holder. |

It has a test that failed before its fix. Nothing was found in which data is lost or nodes diverge.

**Read, with nothing else found.** Outlooks against the tally, the dated limits and the mandates. Replaced keys against waiting transfers, blocked reservations and releases by motion.
The council's attempts, both ledgers' locks and snapshots, and the counting of ballots and mandates. Standbys and leases, the gathering of terms, statuses and proofs of rows.

**Not reached.** The protocol's encodings and checks, netting, matching of sides, the ledgers' journal and the indexes of feeds.
