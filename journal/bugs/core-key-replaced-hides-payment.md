# core-key-replaced-hides-payment: nothing said that a row refused as `KEY_REPLACED` must keep its id

## How it showed

By reading, in the attempt to break [core-former-key-reads-payments](core-former-key-reads-payments.md). Since that fix a former key's row gets `KEY_REPLACED` even if its terms were carried out with another signature:
one by the new key, or a second one by the old key, from a signer that is not deterministic. The advice was only to sign it again, and PROTOCOL.md said that it "was not saved with that key", which could be false.
`korvane transfer` makes up an id, and did not name it. A sender who repeated the payment under a new id would have paid twice.

## Cause

The refusal has to hide what the id was used for, or it would be a probe again. It used to mean that the id was free, and the advice had not followed the change.

## Fix

The advice, the SDK's `Result`, PROTOCOL.md and GOVERNANCE.md say that the row must keep its id, under which the new key gets the true result. The commands that take `--id` name the id, as they do for other refusals that use none up.

## Tests

cmd/korvane: `TestARefusalThatUsesUpNoIDNamesTheID` has the new case, and printed `KEY_REPLACED is reported as: ... sign it again with the new key.`

## Cost

None.

## The attempt to break it

By a test that was not kept, a second reader followed the advice at a ledger. The new key signed the same terms under the same id, once after the old key's row was paid and once after it was not, and both rows were then replayed.
Each time the answer was the payment's, and it was made once. By reading, every command that makes up an id reports its refusal through the one function that names it, and a row has no term that differs when the command is repeated. Nothing was found.
