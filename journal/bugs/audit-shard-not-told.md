# audit-shard-not-told: a history passed in which a shard had not been told of an amendment or a mandate

## How it showed

By reading, and then by a test. The council's audit log had a motion that replaced a member's key. The shards' logs lacked it, and in the next cycle one of them saved a trade that the old key had signed.
The trade settled, and the audit passed. So it did with a suspension, and with a mandate that had been lowered. It takes five authorities' node keys to sign such an export, and no operator's. That is what an audit is there to find.

## Cause

Each shard is audited by itself, with the keys, bars and mandates that follow from its own audit log. Nothing compared those with the council's.

## Fix

At each cut the audit hashes the amendments and the mandates so far. A shard's report has that hash for each cycle, and the audit of the council holds it against its own before it nets that cycle.

The audit still cannot tell where in a cycle a batch lay between two mandates, but by the shard's word. AUDIT.md already promises only the highest limits of that cycle.

## Tests

`TestAShardThatWasNotToldWhatTheCouncilDecidedIsFound` printed `PASSED: the history is sound` in all three cases.

## Cost

A shard's report has a new format, with 36 more bytes for each cycle, and an old one is refused. The audit of the council verifies cuts, approvals and mandates twice.

## The attempt to break it

A second reader tried honest histories by test: a shard that ends before the council's last cut or after it, cuts that close several cycles, and a council that ends at each of its audit records, across a handover. All passed, and the first two were also audited divided among hosts.
By reading, junk and postponed ballots or mandates are left out of the council's audit log and the shards' alike, and retention does not touch the hash. A forgery still passed during a halt: [audit-untold-in-a-halt](audit-untold-in-a-halt.md).
