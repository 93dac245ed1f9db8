# Founding a network once, and never giving way to a fork

## The problem

Three replicas on empty folders began again from the genesis, a member's cash was gone, and the sound replica gave way. Five authorities that booted before their
volumes were mounted spoilt a network that had lost no disk: with every volume back, it stayed stalled in 6 runs of 7. The guard counted an empty peer as caught up,
and a fetched block needed only a good commit.

## Who counts as empty

| option | outcome |
| --- | --- |
| A node with no blocks | Reasoned. Empty nodes fetch from one stale survivor, count as sound, and go on without the disk that is up to date. `TestWhatEmptyNodesHaveFetchedDoesNotMakeThemSound` is that case. It also stops a new group that restarts before its first block. |
| **A node that began without a log, until its guard passes** | Chosen. The file `log/empty` carries that across restarts. A folder of 49ec826 has no such file, and is sound. |

With at most *f* empty nodes counted, a council needs three sound ones and a ledger two. Alone, that would stop five empty authorities beside two sound ones with whole logs,
which used to recover. So a group also goes on once **all** its members have reported and there is a block: no disk that is present has more to give. The price is that a volume that
is merely unmounted may have more. Only the heads that other groups keep can tell that.

Three lost disks with two authorities switched off used to go on, and now wait for one of the two. Those five could have decided a block that the other two lack.

The word travels in the status, in the step of a node that is not voting, which 49ec826 never reads. A message of its own could be lost apart from the height that it qualifies.

## Old disks look sound

Volumes that come back after the group has gone on are five old disks, and backups made before the first start are five founders. Either is a quorum at once. So a quorum of which
at most *f* are voting waits two seconds for the rest, and for as long as blocks keep coming. If a peer has pruned the next block, it is asked for its first one, and a good commit holds the guard for good.
Waiting on a peer's bare claim lost, since one Byzantine node could then stop every start. Requiring all 15 at a founding lost too: networks are set up with a node missing.

## Where the mark is

`join` and `init` often run on another host than the node's, so they cannot write in `data_dir`. The mark is left in `data/` in the node's own folder, and the node moves it.
One that it cannot remove would count at every start, so it does not count. That costs a step under systemd, whose `/etc` is read-only.

A volume that is mounted over `data/` hides the mark until the day on which it is not mounted, and a backup may hold it. So the node also writes `founded` beside `node.toml` where it can.
A mark that expires lost: the origin and the nodes' clocks may be days apart by design.

## Forks

A block is taken only on top of the node's own last one, whether it is fetched or proposed. CometBFT panics if a quorum backs a block with another parent, so such a proposal never reaches it, and its
signers' votes are not heeded until they restart or show this node's block. Exiting was the other option. It would need an operator on the sound hosts too, and those are the ones that must serve the blocks.

That was not enough. If the fork's votes came before its proposal, the sound node had a quorum's precommits for a block that it would never take, and passed them to the nodes whose volumes
had come back. All then waited for that block for ever. So a node that sees a fork drops its WAL, unless it may hold a lock. The fork's quorum may also have carried it past a prevote, which a bare quorum then lacked for ever, so it first
votes for no block at each step that it skipped, as it could have done by waiting.

Nothing can be checked across pruned blocks, so a node that has seen a fork skips none, and remembers that in `log/fork`. A node that was away until the fork had pruned all that it could compare still takes it for its own history.

## The attempt to break it

By somebody who wrote none of the above.

**One node left on a fork stopped a sound quorum for good.** It kept showing commits that the restored nodes had once signed, so those were no longer heeded, and only their restart ended that, until it showed the next.
`TestAGroupGoesOnBesideNodesThatAreLeftOnAFork` failed in 5 cases of 6. A suspect is now asked for a block that both should have, and the same hash clears it until it restarts (`astray.go`).
Nothing else is fetched from it meanwhile. Going by its height lost, by reasoning: a stray may be at the very same height.

These held, in one run each on 15 processes:

| case | outcome |
| --- | --- |
| Three replicas, or five authorities, lose their disks after pruning | The group stops and says why. The survivors keep their blocks, but nothing rebuilds the rest from them. |
| As many boot without their volumes, beside whole logs | They rebuild and go on. With the volumes back, the audit passes. |
| Three replicas boot without their volumes, beside one that is behind | The guard lets them by, and the signed heads stop them. With the volumes back, no cash is missing. |
| Three replicas get their marks back, without `founded` | The same. |
| Nodes of 49ec826 found a network beside these, and five of both kinds are wiped | It goes on. |

Not cured, and found by reading:

- `join` left a mark in any folder that had keys and no `node.toml`. See below.
- Once a quorum has signed two histories, a Byzantine node can replay the lost one's votes at each height that it reached, and so stall the group. Votes do not name their parent.
- A node that has seen a fork, and is then away until its own history has been pruned, stays stopped.
- A quorum that is wiped before the first block needs its marks again.

## The attempt to break those cures

By a third reader. Both held.

- **Clearing a suspect.** 32 random runs of four and seven nodes: volumes came back in any order, some of them 12 blocks behind, and the nodes left on the fork restarted five times while entries were ordered. None stalled, and no entry took 10 s.
  By reading, a Byzantine node that shows the right hash gains only what a restart gave it, and a proposal's false parent cannot make honest signers suspect, since its last commit must be for that parent.
- **The wait for votes.** With 0.5, 1.5 and 2.45 s each way, a block took 17, 86 and 94 s under Byzantine haste, in one run each. No link is made beyond 2.5 s. Haste followed by a lone lock at the same height was not tried.

`join` now [marks only once](bugs/deploy-join-founds-again.md). Three limits stay, and PROMISES.md lists them:

| limit | why it stays |
| --- | --- |
| A party's folder from before its first join is marked again. | Offline, nothing tells it from a new one. A refusal once the folder has `genesis.json` lost, by reasoning: a party may put that there before it joins. |
| The 90 s under haste. | The slow growth is what cures the lone lock, which needs no slow link. To have both takes a wait that learns how late honest votes come. |
| The replay of a lost history's votes. | It takes a quorum that has signed twice, which is beyond the fault budget. A cure changes what a vote signs, or when one is counted. |
