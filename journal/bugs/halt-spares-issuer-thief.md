# halt-spares-issuer-thief: the runbook's first step did not stop a stolen issuer's key

Fixed in version 3. Found on real processes, in the review of 0856bba.

## How it showed

After `halt`, a copy of the cash issuer's key minted 999,999 and burned a member's 1,000.

## Cause

A halt serves ledger transactions. Only `replace-issuer` stopped the key, and that waits for a new key and a consent, perhaps by a recovery key that is kept offline.

## Fix

The change `revoke-issuer` retires the key with no successor, and is the runbook's first step. It uses the mechanism of a replaced key: transactions get `KEY_REPLACED` and use up no id and no quota, waiting burns are dropped, and auth tokens fail.
It is one matter with `replace-issuer`, so a leftover revocation cannot hit the new key. Clients of 0856bba skip it.

Two other cures were rejected. To stop mints in every halt would keep members from funding during one. A suspension that can be lifted would let the thief's refused transactions go through afterwards.

## Cost

Five operators can stop an issuer until they accept its next key. They could already halt all settlement.

## Tests

`TestARevokedIssuersKeyMovesNothingAndCanStillBeReplaced` and `TestEarlierVersionsRevokeNoIssuersKey`. With a halt alone in place of the revocation, the first fails.
The review's script behaves in a copy whose only difference is the runbook's new first step.
A second reader compared the two scripts, and found the copy as strict: it has the same theft, waits and final balances, and leaves out the halt that the runbook adds.
