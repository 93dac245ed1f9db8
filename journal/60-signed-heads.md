# 60 Signed heads

## The problem

A starting node asked only its own group how far the log had come. So a group whose disks all went back agreed with itself, and undid what it had confirmed
([the bug](bugs/heads-restored-group-goes-on.md)). Only somebody outside the group can remember. The cure had to work beside 49ec826, cost nothing at a cut-off, and give no group a way to stop another.

## What a head names

All the options were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| The commit of the last block, which needs no new signature | A Byzantine node can put together a commit that no honest node has stored. They would all stop voting for want of a block that only their votes can give them. It also ties keepers to one engine's formats. |
| The log's hash alone | It cannot be checked once the log is pruned. A group that forks out of reach gets there in 6,144 blocks, and a node that was rebuilt by state sync never had the block. |
| The audit log's hash alone | The council's has no batches, so an acknowledged trade could vanish. The shards' audit logs are in other processes. It also stands still while the council nets. |
| Both in one claim | The head would wait for the slowest state machine. |
| **Both, as two heads of one mechanism** | The log's is prompt and covers everything, and the audit log's catches a fork after pruning. |

Nodes under load are never at one height, so there is no height that all would sign unasked. Each node asks its peers to sign its own tip, twice a second while that changes, and once a second near a cut-off.

## Who keeps what

The first thought was that a keeper verifies heads and keeps the highest. A fork soon has the highest, and would erase the proof against itself. So a keeper has one box for each seat, and verifies nothing.
A node fills its box only after it has found in its history all that the keeper held in this run. A Byzantine node can spoil only its own box, and a keeper does no signature work.
A node also signs no head until a quorum of some keepers has answered. Otherwise a fork made out of reach would have heads of its own, and would stop the true disks when they came back.

## Lagging is not lacking

The keepers' first answers say where the group was before this start, and bind at once. Later ones come when a link returns, and may be a few blocks ahead of any node under load.
They stop a node only if its hash differs, or its log stands still for 10 s. That loses nothing: a fork needs nodes that have restarted, and those are bound.

A stopped node also stops voting. That cannot deadlock, since a quorum had synced the block before it signed, and blocks are still served and fetched.

## Outsiders

An earlier export's signed head vouches for all before it, so only its header is read, by its own handovers. The audit compares it during the skim that it makes anyway.
`confirm` asks three authorities and not one, because a Byzantine one could show the certificate of the lost history.

## What it costs

Fifteen processes on four cores of a host with a load average over 100, with and without the guard in turn. Finality is the median of 14 cycles of 2,000 obligations and 1 s.

| | without | with |
| --- | --- | --- |
| finality, ms | 131, 124, 136 | 91, 157, 104 |
| idle processor time of all 15, ms a second | 129, 143, 156 | 145, 251, 140 |

The noise is larger than any effect, and the 251 was not explained. By count, an idle network signs nothing and sends 11 messages a second in all.

A network founded by 49ec826 was upgraded in nine seats, settled, and went back on the same folders. The old nodes logged no warning, and the old export and proof worked with `--extends` and `confirm`.

## What failed

No head was ever renewed in the first build: half a beat was added to the time since the zero time, which overflowed. No older test noticed, since nothing else needs heads. The metric `signed_head_height` shows that state.

## The attempt to break it

| found | cure |
| --- | --- |
| A restored ledger 400 ms from the council signed and answered before it had asked. A link takes four round trips, and the replicas share a site, so the second's wait ran out. | A start also waits for a keeper whose address has greeted a dial. A longer wait for all would have delayed every start beside a group that is down. |
| A council that went on out of reach was never found out once it had pruned, if all that it had lost was acknowledged trades. Its audit log has no batches. | An authority prunes nothing until a ledger has replied in this run. |
| A forked node passed its start if it could not read the audit record at that moment. | The start waits for the finding, within the same five seconds. |
| A head of retired keys that was verified just before the handovers came was never verified again, and stopped the node until its next start. | An answer says in which epoch it was verified. |
| Replicas on a fork that ended before the head were "catching up" for ever, once a true folder was back. A ledger that starts out of reach makes blocks unasked, so that is the usual case. | A node that lacks the head, and whose log has seen the other branch, says "other history". |

The review's scripts, on real processes: `ledger_restored.py silent` and `dvp` stop with "lost history". In `disaster.py all` and `ages` the trade is undone, as nothing inside can tell, and `export` refuses to replace the true history.
`lost3` recovers unaided, and `ledger2` stalls as before. **`disaster.py council` still loses its trade**, for it kills all seven within milliseconds of the acknowledgement. With a pause of 1.5 s the council stops.
To close that, each acknowledgement would have to wait for a head to be signed and saved by another group, and intake would stop with the ledgers.

Read, with nothing found: every member's call passes the signing guard; two marks at one height are no evidence of equivocation; the log's height counts only synced blocks; `--extends` skims each file that it says it compared.

## Limits

What was confirmed in the last second before a whole group went back can still be lost unnoticed. So can a fork that stays out of reach until its day is archived.
A head lapses once too few of its signers hold their seats, which cannot be told from a forgery by retired keys. So to replace two replicas of a stopped ledger can let the other two go on.
