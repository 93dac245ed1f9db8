# audit-lagging-shard-shortens-export: shards that lagged could end an export before a cut that the council had netted

## How it showed

An authority whose shard lacked a batch of its own log gave that shard's audit log a length of 0, where its peers had 1.
By reading, two liars and four such authorities make an export end before a cut that was netted. The export reports success and replaces the last good one, and the audit then fails a sound history. No false history can pass that way.

## Cause

[audit-export-cut-short](audit-export-cut-short.md) relies on one honest node that signed the council's head, and that gives a length which explains it. But a council process may net with its peers' terms, before its own shard has the cut.

## Fix

A node gives the length of a shard's audit log only once that has all that the node's log held when it was asked. Any five that answer include an honest signer of the council's head, whose log had the cut.
A ledger's replica does the same, since it signs a receipt a moment before its audit log has the block.

## Tests

test/faults: `TestAShardThatIsBehindItsLogGivesNoLengthForAnExport` printed `a shard that is behind gives 0 of 1 audit records as its length`. It has one lagging authority. The whole case, with liars, was not staged.

## Cost

While three authorities' holders of one shard stay more than 5 s behind their logs, an export of that shard fails and leaves the last one in place. So it does while they all wait for a batch that is on no running process, where an export could end before that batch until now.

## The attempt to break it

By test, no honest export failed. A network with workers, four shards and a cycle each second was exported and audited 16 times under a steady load, in at most 1.5 s each. That was with all nodes up, with two authorities and a replica of each ledger down,
just after two had come back and two others had gone, and in a halt. Six more passed without workers, while 24 callers sent all that four cores would take.
That run reached its own limit of 160 s in the offline audit of a seventh export, which had succeeded. Each audit began again from the genesis, on the same cores, and there were over 600,000 obligations by then.

By reading, a busy node can catch up, because the height to be reached is fixed when the call arrives. Every block raises the mark, even an empty one, and so does a restored checkpoint.
Only the council's state machine has jobs, and its length does not wait, so a long netting delays nothing here. The client keeps the lengths that it has, and asks the other nodes again until its timeout.
