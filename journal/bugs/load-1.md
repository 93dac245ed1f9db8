# load-1: three rows by a former key blocked an authority's shard for all members

## How it showed

A member signed rows with its former key, for a security that was listed with the replacement. An authority that was behind that amendment called the batches malformed, and never vouched for them. With two others down, four origins took no more rows until the batches lapsed.

## Cause

A batch names the configuration version of its keys, and the verifier waited only for that. It then took a name that it did not know yet for a malformed batch, and remembered its refusal.

## Fix

`ParseBatch` tells an unknown name (`ErrUnknownName`) from a malformed batch. The verifier forgets such a batch and blames nobody, so it looks again when the origin sends it again.

## Tests

`TestABatchWithANameThatIsNotKnownYetIsLookedAtAgain` got the warning `a peer sent a malformed batch`, and no second look. The first case is `TestAnAuthorityThatWasBehindVouchesForABatchOfAFormerKey` in test/faults, which printed `cycles settle and authority/4 answers, but authority/0 takes no row`, and passes now.

## Cost

A Byzantine authority can have such a batch parsed each time that it sends it, with no warning, as it could one for a cycle far ahead. Nothing is stored, and no signature is checked.

## The attempt to break it

A second reader looked, by reading, for another check of a batch whose result depends on how far the verifier has come, and that it would remember or blame the origin for. Names are only added, keys are those of the batch's own version, and the checks of terms use no rule that a motion changes. Nothing was found.
