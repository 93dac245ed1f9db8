# 103 The seal

## The problem

A gateway's folder decides things: the order of words, approvals, sums, refusals. A restored folder took all that it had forgotten for new. [95](95-marks-that-outlast.md) answered that with eight kinds of note and mark on the network, one for each kind of decision, and every hunt found a decision that had none. Five wrong answers were open at 68e3ceba.

## Options

A model visited every state of eight stories, with kills and one restore to any earlier commit.

| option | result |
| --- | --- |
| More notes | Two attempts at one bug [both failed](bugs/replayed-early-word-beats-later-one.md) |
| A journal in the network of all but plain sides | Fails two of the eight |
| The whole encrypted journal | Holds, and alone makes a replay safe. It needs a store, keys and limits, and comes later |
| **A seal: number and random name, replaced only by whoever names it** | Holds all eight, in 131,797 states |
| The seal, taken after the answer | Fails all eight |
| A bare number | Fails seven, since a restored folder counts past it |

## Decisions

- **In the council, and not in a shard.** A revocation must be sealed while a shard is away. The lookahead answers, as for mandates, so netting delays no seal. Shards do not read the entries.
- **Every commit is a change, and a seal covers a run of them.** The folder keeps each change's number and name, so it can go on from any seal of its own: a twin's, or one that a recovery has gone back to. That needs no second commit and no lock between twins. A seal of consecutive numbers only would have had to send a whole lost tail again, one block each.
- **Room for the journal.** A name has 32 bytes that the network does not look into, so it can become the hash of a change's encrypted record. A seal already says which changes it covers.
- **Three authorities are enough for a write.** The log orders the comparison, so a stale read can only lead to a seal that is not taken.
- **A start makes no change.** Otherwise a drill that starts a fresh copy would lock the live gateway. Whichever copy acts first goes on.
- **The folder's id.** A firm may have several desks, so seals go by folder. A backup from before the upgrade has no id, and a random one would make it a new desk. Its id is therefore the hash of the first line of its log.
- **64 folders for a firm.** The first version refused the 65th until two persons had unlocked it. That would have stopped whoever makes a folder for each test run. Now the 65th names the idlest folder's seal and takes its place, and the dropped folder, which knows that it was sealed, locks.
- **A bound for each block, and none for a cycle.** A quota for a cycle could be spent while a cut is held up, and would then keep back a revocation.
- **`saved` needs no second seal.** A folder that is restored to just before the answer is as one that was killed there, and learns the same from the network.
- **The lock is stored.** Otherwise a recovery that lost the seal would unlock a folder that is known to be behind.
- **The unlock is a command on the host.** The restored folder may have callers who were removed since, so a password alone is not enough.

## What it costs

A call waits for one more block, or for two if a seal is under way. `bench/gateway -for 4s` ran the gateway with notes and this one alternately, three times each. All 15 nodes, the gateway and the load shared four cores of a busy host, so only the ratios mean much. These are medians, in ms, of a call of sides.

| calls | with notes | with the seal | the SDK alone, in all six runs |
| --- | --- | --- | --- |
| 5 a second, of one | 80, 101, 88 | 78, 157, 83 | 61 to 118 |
| 200 a second, of one | 106, 114, 120 | 205, 215, 236 | 101 to 112 |
| 50 a second, of 100 | 177, 211, 184 | 254, 300, 332 | 142 to 165 |

Three earlier runs with the seal gave 131 to 157, 215 to 285 and 311 to 337. So a busy gateway's call takes about twice as long. Its processor time for each instruction stayed the same under load: 86 to 96 us in calls of 100, against 98 to 102. A hold takes two seals, one for its entry and one for its try, and was not timed.

While the council is away every instruction is `unknown`, even a transfer. Each seal adds about 190 bytes to the council's history.

## What is left

- A restore to a state that the council's own recovery has also gone back to cannot be told.
- An empty folder is a new desk. A firm that replays there, or after an unlock, can still undo a later word. [The journal](136-the-gateways-journal.md) ends that for a restored folder.
- While 68e3ceba's gateway runs beside this one, it acts before its changes are sealed.
