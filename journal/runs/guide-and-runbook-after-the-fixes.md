# The guide and the runbook, after the fixes

A reader who wrote none of the fixes followed the README, the guide and the runbook on real processes, all on one host. It found two bugs in the code, and both are fixed.

## The README and the guide

| what | commit | result |
| --- | --- | --- |
| `go run ./cmd/korvane demo`, on a fresh clone and two cores, with warm caches | 83c63cd | It took 81 s, and kept every promise. All 120,010 obligations settled, and the worst finality was 194 ms. |
| The commands under "Use it" and "Measure it", on a fresh clone | 79bb882 | The trade settled, and its history passed the audit. The replay of 480,000 obligations kept every promise. |
| Every command of the guide, in order | 83c63cd | Each printed what the guide shows. |

`go test ./...` was not a part of this run.

## The runbook

Nine parties each made keys in a folder of their own. Every node had its own loopback address. There were eight shards, and cycles of 3 s. The steps were taken at 83c63cd as far as the stolen issuer's balances, and then all again with the two fixes.

| procedure | result |
| --- | --- |
| Setting up, and a join with a wrong hash | As written |
| Adding a worker | As written |
| Restoring an authority from a copy, and a lost disk at an authority and at a ledger | Each was ready within about a second. The history was tiny. |
| Giving up a sound disk | A replica was given leave at once. An authority was told to wait for 40 cycles, where the page said about three. The wait is about two minutes if cycles are short, and the page now says so. We did not wait it out. |
| A stolen operator's key, and a stolen member's key | As written. The old keys were refused afterwards. |
| A stolen venue's key, on a network from `korvane up` | As written. The thief's trade was rejected as `VENUE_SUSPENDED`. |
| Replacing a replica at a new address, and renewing a proof | **Step 5 could not be carried out after step 4:** [ops-disk-after-key](../bugs/ops-disk-after-key.md). |
| Changing only an authority's keys, on the same host | As written |
| A stolen issuer's key | **The balances had the thief's mint in them:** [ops-balances-after-theft](../bugs/ops-balances-after-theft.md). Now they equal the statement's, and were minted and pledged on a second network. |
| The second network | `join` refuses the old folders, a node refuses its old data, and `genesis` takes no venue. All three are right, but the remedy had not said so. It now does, and has members note their reservations and open trades. Those reads were answered in a halt, with a ledger paused. |
| Five authorities two minutes ahead, and a repair of the schedule | As written. A trade settled in the next cycle, and the history passed its audit. |
| Comparing the ledgers with the last export while no authority runs | Both folders passed, and gave the same balances. |
| The watch key, a console user and the console | It served its page. |

Not tried here: a long partition, a log that is stuck in a handover, an archive folder, and an upgrade to a different build.

## The units

No systemd was running. `systemd-analyze verify` passed for a node and for a worker, with the program's path changed.

The nodes ran as an ordinary user, with the units' command line, `umask 077` and no new privileges. They could not write in the folders of their keys. A retired node exited with 78, and one on another network's data with 1.

One authority ran under `strace` for 12 s, while it caught up and settled a trade. It made 71 kinds of system call, together with the `timeout` command around it, and all are in `@system-service`. The other restrictions were not tried.

## The documents

A script checked that every link and heading, and every name, flag, reason and test that README.md and docs/ quote, exists. None was missing. Some 150 limits that name a constant were compared with its definition, and no difference was found. The changes since bfd13bc were read, and those to the schemas were compared with PROTOCOL.md.

- The only rows of [the list of promises](../../test/independent/COVERAGE.md) that are narrower are the four that [intake-3](../bugs/intake-3.md) names.
- Two items under "Not promised" had grown by a phrase: that an acknowledged obligation may be over `dated_total`, and that a heavy load can spend a node's allowance for forwarding. Both phrases are gone from there, and both facts still hold.
  The first is how a total is judged, which L1 now says. The second is flow control, and is in OPERATING.md and in [known-forwarders-warning](../bugs/known-forwarders-warning.md).
- The README sent readers to [25 Reviews](25-reviews.md) for the present limits, though seven of those had been fixed. Each now says so.
- ARCHITECTURE.md still said that a commit travels with the next cycle's lock, which [known-1](../bugs/known-1.md) ended.
- One row of the runbook gave the same advice twice, and three files in bugs/ had a heading twice.

## Dead and doubled code

At 83c63cd `deadcode -test -tags long ./...` found no unreachable function. Without the tests, the server's packages have two, `Tally.refAt` and `machine.Published`, which tests and the simulator use.

A search for six or more repeated lines among those added since bfd13bc gave 167 pairs. Most were lists of imports, or short runs of the same shape. Seven programs that stand in for a node in tests had the same main function, and now share
[one](../../test/adjusted). A few fault tests repeat a dozen lines of setting up, which we left.

## Again, at c411a3e

Another reader who wrote none of the code followed the guide, the runbook, GOVERNANCE.md, WORKERS.md and OPERATING.md. Every node was a process with a loopback address of its own, in a network of eight shards that nine parties had set up from their own folders.

| procedure | result |
| --- | --- |
| Every command of the guide, in order | Each printed what the guide shows. |
| Setting up, and adding a worker | As written |
| Restoring a replica from a copy, and a lost disk at an authority | As written |
| Giving up a sound disk | A replica was given leave at once, and an authority after 121 s, with cycles of 2 s. Leave was refused while the process ran, and while a peer was down. |
| Two replicas of a ledger paused, with a `halt` before their return; three authorities paused | As written. Status named the nodes, a mint exited with 5 and was applied once, and the waiting trade settled in its own cycle after `resume`. |
| Replacing a replica while its ledger lacked a quorum | The handover waited, and `may-destroy key` said "not yet". Once the old node was started again it voted and exited with 78, and the answer was yes. |
| Changing only the keys of an authority that has a worker | As written. Both processes exited with 78, and their successors took over the same folders. |
| Moving shards to a second worker, and then losing it | The routes followed, and the standby took over. Status warns of a worker that has been taken out of service for an hour more. |
| A stolen operator's key, and a stolen member's key | As written |
| Five authorities 90 minutes ahead, and a repair of the schedule | As written |
| An export in three parts, and `audit --balances` | It passed, with two handovers and seven amendments. |
| A replica's `archive_dir` taken away and put back, with all clocks 13 days ahead | Status warned, and `may-destroy disk` refused for a peer until the folder was back. The authorities archived nothing in those minutes, since they go by running time. |
| The metrics that OPERATING.md and the alerts name | An authority serves them all. |
| Replacing a node of `korvane up`, and destroying its key | **`korvane up` could not start again:** [lab-up-after-a-destroyed-key](../bugs/lab-up-after-a-destroyed-key.md). |
| `korvane up` beside a real network's genesis | **It overwrote the file's addresses:** [lab-up-in-another-folder](../bugs/lab-up-in-another-folder.md). |

Not tried this time: systemd, Prometheus, a second network after a stolen issuer's key, a stolen venue's key, and an upgrade to a different build. Nor was a log stuck after its handover had been made.

## The remaining procedures, at 2748c17

A third reader followed what that walk had left. Nine parties set up each network from their own folders, with two shards and cycles of 2 s, and every node was a process with its own loopback address. There was no load beyond single trades.

| procedure | result |
| --- | --- |
| A stolen venue's key, with cycles of 20 s | As written. The thief's saved trade was rejected as `VENUE_SUSPENDED`, and its next was refused. The new key traded once the member had given its mandate again. |
| A stolen issuer's key, through to the second network | The balances left out the thief's mint, and had a member and a security that a motion had added. They were minted and pledged again. An old signed trade was refused as `BAD_SIGNATURE`, and settled once it was signed again. **Step 4 overwrote the old genesis:** [ops-genesis-overwritten](../bugs/ops-genesis-overwritten.md). |
| A ledger's log stuck after its handover was made | Status said so, and `may-destroy key` said "not yet". A replica's `/readyz` answered 503. Each of the three remedies was tried on a network of its own: another replica back, the old node back, and the old node back in the folder and at the addresses that the new one had taken. Each ended with a yes, the waiting trade settled, and the history passed its audit. The old node exited with 78 within about 2 s. |
| Three replacements in a row, of which the last two stalled before their handovers | `may-destroy key` said that the keys still held the seat. The same remedies worked. |
| A rolling upgrade from e98137c, the first build with this disk format, and two nodes back again | As written, but with one trade, and not two cycles, between turns. Every trade settled, `korvane evidence` named nobody, and both builds passed the export. Both builds call their version `(devel)`, as they were not built for a release. |
| A build of format 17 on a folder of format 18 | It exited with 1 and named both formats. No file had changed. |

Not tried: a stuck log at the council, an upgrade of workers, systemd and Prometheus.

## The last procedures, at 8b4a074

A fourth reader followed those. Nine parties set up the network from their own folders, with four shards and cycles of 2 s. Every authority had a worker, and five of them had no standby. All 22 processes had loopback addresses of their own, and a trade was submitted about every second.

| procedure | result |
| --- | --- |
| A rolling upgrade of all seven authorities and their workers, from e98137c | As written. Each process was ready within about a second. Every trade was acknowledged at its first try, and `korvane evidence` named nobody. |
| The council's log stuck in a handover, three times over, with two authorities down and the old node killed as the seat changed hands | Status said `STALLED` and named the handover, `may-destroy key` said "not yet", and `/readyz` gave the reason. Each remedy was tried once: the old node back, the old node back in the folder and at the addresses that the new one had taken, and another authority back. Each ended with a yes within seconds. Four submissions exited with 5 meanwhile, and were repeated. All 280 trades settled once, and the history passed its audit. |
| Destroying the retired keys | **The runbook forgot the workers' copies:** [ops-retired-key-at-workers](../bugs/ops-retired-key-at-workers.md). |
| Prometheus, with `deploy/prometheus.yml` and the alerts | `promtool` passed both files, and the metrics of an authority, a worker and a replica. No alert was pending before the upgrade or after it. In a stall of a minute `KorvaneDown` and `KorvaneIntakeSlow` fired, and those for a late cycle, an old lock, no spare signer and readiness were pending. At the end the only alerts were of the replaced nodes' processes. |
| The units | `systemd-analyze verify` passed, and showed that the common settings apply. **Three signals would have left a node down:** [ops-units-leave-a-killed-node-down](../bugs/ops-units-leave-a-killed-node-down.md). |
| The console's login | Without a session, every call was refused, also by odd paths. So were an empty password, another name with the right password, a logout without the token or from another site, and the cookie after its logout. Of 20 guesses at once from one address, with forged `X-Forwarded-For`, five were tried. |

The comment on `metrics_listen` in `node.toml` said that the metrics name no amount. It now agrees with OPERATING.md.

Not tried: the units under a running systemd.
