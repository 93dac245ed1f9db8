# A twelfth hunt: the gateway's seal, and payments without ids

Somebody who had written neither mechanism used both as a bank would, on 15 to 22 real processes that shared four cores of a busy host.
It began at b23ea658, and went on at later commits as fixes came.

## What was promised, and what came back

| promise | what was sent | what came back |
| --- | --- | --- |
| Q3: a folder that has gone back only reads | Copies from before the first start, of a stopped gateway and of a running one, with and without the log. Each went into an empty folder and over a crashed one. Then an approval, a new transfer, a repeat and sese.023s | `FOLDER_LOCKED`, or a refusal to start that names the log. **One backup passed the seal**: see below |
| so does a backup from before the upgrade | Stopped and hot copies of 68e3ceba's folder, also after a new key | locked, or refused |
| the upgrade's order | The new gateway on version 3, the old on version 4, both on one folder, and a second old desk | as the changelog says |
| of two copies, one acts | A transfer at each at the same moment, four times | one `saved` and one `FOLDER_LOCKED`. An idle copy locked nothing |
| no lock without a cause | Two processes on one folder and 12 callers for 70 s. About 100 faults: kills of one or both, a move to a fresh copy, new callers, kills of two or seven authorities. Two runs | No lock. 1,071 and 883 transfers were `saved`, and the payee got just that many. No outcome changed. The last six copies of each run were locked |
| | 12 desks of one firm at once | 180 of 180 saved, and no lock |
| two persons unlock | One person twice, her name in another case, a reader, a token's name, a wrong password, and a second consent after the other copy had acted | It stayed locked. Two persons then unlocked it, and the other copy was locked |
| nothing from before an unlock is sent | Approvals, repeats and releases of closed instructions, and forgotten transfers | `closed`. A forgotten transfer that had been paid could be neither declined nor cancelled |
| a seal outlasts a key, and a recovery | A replaced key. A council recovered from an export | It went on with the new key. It sealed again, a withdrawn side stayed cancelled, and an older copy was locked |
| holds and revocations land by themselves | 20 holds and a revocation, sent once. The council was killed, frozen, or three short. The gateway was killed too. A ledger was away. All nodes were killed, and started in either order | In all seven cases no held trade settled. Revocations were saved within 1.3 s of the return, and holds within 1.6 s. **With a shard away the holds were late** |
| the last word wins | A hold and a release in each order, and a revocation before a mandate, all in an outage | it did |
| equal terms are paid once | Transfers, mints, burns and reservations, from two folders and four at once, on version 4 and on 68e3ceba's nodes | one exit with 0 and three with 9, in 24 of 24. Balances were exact |
| | 63 kills at random moments. Timeouts. A wait for a lock. 23 races with `--take-back` | each was paid once |
| | After a shortfall, an unknown member, a suspension, a draw, a new key, the switch of version, and three recoveries of a ledger | a refused or lost one was paid once more, and a made one never |
| 68e3ceba's notes are honoured | Its three kinds of payment timed out while nodes were frozen | exit 9, also from a second folder, and the notes went |
| the printed line makes another | It was given to a shell, for all four kinds | exit 0 |
| a sese.023 has only the tolerance that is asked for | None, 0.00, 0.99 and 1.00 against a difference of 1.00. `t2s`. Repeats after a change of the default. A trade date nine days old | as documented, and 422 |
| a file in euros is not sent | 18 files, and 118 respellings of two | No false refusal but of a bond at 1%. **Two kinds of miss** |

## What it found

| find | state |
| --- | --- |
| A one-file backup over a crashed folder [passed the seal](../bugs/restore-keeps-old-wal.md), with a damaged database. A declined transfer could be approved, and only its used id stopped it | fixed |
| A control total, or one row above 2% of face, [cleared a file in euros](../bugs/euros-settle-as-cents.md) | fixed |
| The manual offered `korvane transfer` for an outage. With the gateway's repeat, that paid twice. With the reference as `--id` it pays once | the manual says so |
| A [retried hold is late](../bugs/retried-hold-misses-the-cut.md) if a shard was away | a limit |
| A [backup acts after a recovery](../bugs/backup-acts-after-a-recovery.md) that has lost its later seals | a limit |

Counting checkpoints costs the gateway a little. It took 50,000 instructions for approval, in calls of 100 from eight callers. In turns, it took 7,319, 8,045 and 8,245 a second before, and 7,234, 7,692 and 6,978 after.

Files in euros still pass if all trades are under 1,000.00 or all prices under 50, or if both parties sign them.

Not tried: days between two payments, a spent quota between a claim and its payment, a 65th folder, and real losses of power.
Two notes of one line could not be made, since 68e3ceba found the first one after it was moved.

## The scripts of known bugs

At 8c529f26, 11 of the 15 behaved.

| script | result |
| --- | --- |
| cancellation-requests-never-listed | shows, and is a known issue |
| readers-cause-outage | did not run, since it needs six cores |
| queued-called-failing | showed, before allowances had come. At 0f6624cb it timed out, since version 4 queues nothing. A copy that founds its network on version 3 behaves |
| copied-note-looks-fresh | could not run, since a payment leaves no note any more |

The last has an adapted copy, and so has command-reads-stale, which minted equal amounts without ids. Both copies behave.
The first is stricter than it was. 68e3ceba writes its note, and it wants exit 9 and one payment, where any exit but 0 would have done.
The second has the same delays and checks, but gives ids. Payments with and without ids share the code that waits for the write.

## Every run that failed

| run | cause |
| --- | --- |
| Restores, twice | The script's fault. An old `gateway.db` with the whole later log is the latest state, and rightly acted. The script's "latest" copy was then behind |
| The one-file backup, three times with no damage that passed the seal | A command had opened the folder, or no checkpoint had come, or too few commits had followed it |
| Holds in an outage, in four cases of six | The cut did not yet wait for revocations. All 20 trades settled in each. With that wait, none did |
| Holds with a shard away, four times | the limit above |
| The recovery of the council, twice | The script's fault. The ledgers had gone past its export, and `recover sign` rightly refused |
| 68e3ceba's notes, once | The script's fault. That program cannot read a genesis of version 4 |
| Files, once | The script's fault. They lacked the column `reference` |
| `TestEveryCommandHonoursOrRefusesEveryColumn`, twice | It had no case for the new column `kind`. It has one now |
| `TestTheManualListsJustWhatIsExpectedToShow`, once | The two new limits had no tests, and did not say so. That reached the main branch |
