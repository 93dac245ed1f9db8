# 126. Recovery from a closing state, and old days

## Whose word is a closing state?

A recovery is also for a group whose keys are stolen. [Until now](82-recovery.md) such keys could not forge a balance, since every signer ran the history from the genesis. They can sign any closing state.

| option | verdict |
| --- | --- |
| Take the last closing state that a quorum signed | It gives up that safeguard. |
| Have the other groups keep its digest | They cannot check it, and the thief can deposit one too. |
| **Take one that the signer's own audits have checked** | Chosen. The daily audit does the work ahead of time. A signer without results checks from the genesis, and signs the same plan. |

The plan names the closing states, in a field that version 4 adds to a recovery. Whoever restores a node so believes neither the export nor the plan, and all new nodes cut the same volumes.
An issuer sees only its own ledger, so it now has an audit of that alone. Its receipts go back only to the closing state.

A result may be too new: the council closes its day in the block that issues a commit, which a ledger may have been lost before taking. The planner then goes back a result. Three are kept.

Restored nodes have no archived days. `restore --archive` copies them from the export to one node, which is not needed for a quorum, and the scrub spreads them. Having every node read the export in the background would need an index of all its blobs.

## A rebuilt node

It already voted and answered without archived days. Only `/readyz` waited, so that an operator would not [go on to the next disk](bugs/ready-without-history.md). That made a node look down for hours for each year of age, and had caused two bugs of its own.
The wait and its state are deleted. `may-destroy` is the guard, and `status` and an alert still tell of missing days.

## Retention

The archive folder's files mix days, and to list what a kept day needs is to read all of it. But a file cannot hold a day later than that on which it was written. So `archive_days` deletes files by their age, against the state machine's day.
A blob that a later day keeps again renews its file. A host whose clock was far behind when it wrote a file would delete that early, and fetch it from its peers.
`may-destroy` does not count a peer that keeps fewer days than the disk in question.

The first run took each deletion for a lost file, and read the whole archive again.

## Backups

A node's folder is copied without a pause: checkpoints first, and then the log and the blobs, in the order in which those move. The check opens the copy as a start would, and reads all that its checkpoints name. A snapshot through the node would need a new call with its own authorisation.

## Not built

- **Data folders still grow.** Used ids must stay. [The records of long-dated trades](bugs/disks-fill-for-good.md) need not, but each cure changes a replicated format.
- A gateway's finished instructions are not archived.
- A recovery at full volume has not been timed. `bench/recover.sh` does that.
