# 148 Gateways after a recovery

## The problem

[The seal](103-the-seal.md) shows that a folder is behind only while the council remembers the later seals. A recovery can lose them. An old copy of the folder then sealed itself, and could approve what had been declined ([bug](bugs/backup-acts-after-a-recovery.md)). It could as well spend the day's sums twice, obey a removed caller, or lend under a limit that had been stopped. And by sealing first it locked the latest copy.

No trace of the later changes is left to ask for. So the question is who may say that a copy is the latest.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Lock every folder, with the existing unlock | That unlock never sends an earlier instruction again, so no firm could repair the recovery's gap |
| Close only what awaits approval or is withheld | It ends the story that was found, and leaves sums, callers, credit and replays. The old copy still shuts out the latest |
| Let a folder sign only holds and cancellations until two persons agree | Each of those needs a seal, so again the old copy shuts out the latest. Every path to the key would need a second check |
| Know a copy by its files' inodes or times | A snapshot of the disk keeps both |
| Seal at a ledger too | Every call would wait for a second group, and a revocation would need a ledger |
| **Lock, unless the process itself has seen the folder in step, and add an unlock that closes nothing** | See the costs below |

A running process knows one thing that no file does: nobody has swapped its folder. If it has also seen no other copy act, it seals again at once, as before. That is the usual gateway, which runs as a service through the outage.

The new lock is the old one with a flag, so every path that a locked folder refuses is covered. Unlike the old one it lets the folder catch up. So two persons unlock one host, and another that was in step follows by itself.

In a drill on real processes, the council was recovered from a disk that lacked a decline, and the folder's backup was put back. Before the change it approved the side, and had it saved. Now it says `FOLDER_LOCKED`, and the latest copy goes on after `unlock --latest`, with its other approval still waiting. Another firm's gateway, which had run throughout, went on unaided. That is one run of each.

## What it costs

- A gateway that was restarted before it heard of the recovery waits for two persons, and so does a firm with two active hosts. **Meanwhile it does not send lost withdrawals and holds again,** so a side whose withdrawal was lost can match. `korvane hold` and `korvane mandate --revoke` still work. That loss is the recovery's gap, which is stated, whereas an approval of what was declined is the gateway's own wrong act.
- A call costs nothing more until the council has been recovered once, but for one read of a setting in each seal.
- One case stays, and has a test: a gateway that is cut off while a copy that it has never seen takes over, if the recovery loses all that copy's seals.

A wrong guess: the first version took any attempt to catch up for a sign of another copy. A folder that had been unlocked was then locked again by the next recovery, which `TestWhatPrecedesAnUnlockIsNotSentAfterARecovery` showed.

## Holds after a shard's outage

A hold that is given while its shard is away [comes too late](bugs/retried-hold-misses-the-cut.md) for the cycles that are cut meanwhile. It stays a limit, and now has a test. None of these was built.

| option | why not |
| --- | --- |
| The cut waits for the shard, as it does for the council | Motions take effect at cuts. A stolen key could not be replaced, nor settlement halted, while the other shards still take its rows |
| It waits for one cycle at most | It helps only in an outage that is shorter than a cycle, and delays the first cycle after each by 10 s |
| A cycle that is cut while a shard is away carries all that shard's trades | It is the real cure, but a new rule of netting and of the audit. Other shards' trades that rely on those would fail with them |

## The SDK was not split

Operators' and recovery calls were to leave `client`, so that its page shows only what a member needs. No move of whole files does that.
68e3ceba's manual names `Client.AsOperator`, so that must stay, and its `Approve` checks a recovery's gaps with the recovery code. The other calls are methods on the unexported polls and connections, which would first have to become a package of their own, with their tests.
An export, a watcher and a decree could then move, at the price of a change to each of their callers.
