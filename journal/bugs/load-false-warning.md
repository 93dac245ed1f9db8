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
