# load-false-warning: honest peers were warned of as senders of rows that saved nothing

## How it showed

After a restart, or while it restored a damaged disk, an authority logged `a peer has had too many rows ordered that saved nothing` against honest peers.

## Cause

Its copy of each origin's budget read zero until the shard had been restored.

## Fix

Until then the verifier puts a batch off without a word, as it does one for a shard that it does not hold.

## Tests

`TestAShardThatIsNotRestoredYetBlamesNoOriginForItsBudget` got that warning before the fix.

## Cost

None.

## The attempt to break it

A second reader checked, by reading, that a batch which is put off before the shard is restored is forgotten, and so looked at when it comes again, and that the budgets are stored before the shard is marked as restored. Nothing was found.
