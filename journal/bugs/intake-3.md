# intake-3: a replaced key still read its owner's later trades, from the refusals

## How it showed

With a member's former key, a stranger sent 4,096 sides under the identity of a later trade. The conflicts gave it the quantity exactly, and the cash within 2,500. Withdrawals, requests, modifications and a venue's bundles leaked in the same way.

## Cause

The shard compared a row with what was saved before it looked whether the row's key was replaced. That was harmless only while every row needed two parties' signatures.

## Fix

A row with one signer, whose key is replaced, is now judged apart, in formerkey.go. It gets its answer only if that very key had that very row saved, so even a right guess at a later row is refused. Every other gets `KEY_REPLACED`, or `FORGOTTEN` if its date is, whether or not a trade is still remembered under it.

## Tests

`TestAReplacedKeyLearnsNothingOfItsOwnersLaterBusiness` printed `a withdrawal of a matched side, signed by the replaced key alone, is answered ALREADY_MATCHED`, and four more. `TestAReplacedVenueKeyLearnsNothingOfTheVenuesLaterTrades` got `CONFLICT`. `TestWhatAReplacedKeyHadSavedKeepsItsAnswer` guards the retries. The first case is `TestAReplacedKeyCannotBeUsedToReadItsOwnersLaterTrades` in test/governance, on real processes, which passes now. The simulator's model has the new rule.

## Cost

**A promise is narrower.** A former key's retry of an old conflict, or of any other row that it alone signed and that saved nothing, cannot be told from a probe. It now gets `KEY_REPLACED`, and not its old answer. G2, G3, T1 and T2 say so. The request that completes a cancellation now leaves a record too, of about 45 bytes.

## The attempt to break it

A second reader looked for an answer to a former key that depends on later business: each kind of retry, lasting sides, forgotten dates and the screening of rows, by reading. Those held. A test showed that the former keys of both parties together could still probe, which is fixed as [intake-two-former-keys](intake-two-former-keys.md).
