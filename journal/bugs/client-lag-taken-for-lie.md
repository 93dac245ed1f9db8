# client-lag-taken-for-lie: the SDK distrusted an honest node that had yet to learn of a new key

## How it showed

By reading, in the attempt to break [core-former-key-reads-payments](core-former-key-reads-payments.md). A former key's retry gets `ID_REUSED` from a node that lags behind the amendment, and `KEY_REPLACED` from the others.
The SDK took the one that was outvoted for a liar, and asked it last for a minute. The answer that it returned was right.

## Cause

Until that fix honest nodes never gave such a row two different final answers.

## Fix

`KEY_REPLACED` contradicts no other answer to a ledger transaction or a request, as was already so for an obligation.

## Tests

client: `TestAReplicaThatLagsBehindANewKeyIsNotDistrusted` printed `one of two honest answers is taken for a lie`.

## Cost

A node that falsely says `KEY_REPLACED` is outvoted as before, but is no longer asked last for it.

## The attempt to break it

By test, a second reader tried the other order of lag. Two replicas that have yet to take an amendment outvote one that has, with `UNKNOWN_MEMBER` for example, and the SDK distrusted the one that was ahead.
A refusal that an amendment can end now contradicts nothing, whether it wins or loses. `TestAReplicaThatIsAheadOfAnAmendmentIsNotDistrusted` failed before that. A liar who is outvoted by such a refusal is no longer asked last for it.

A third reader checked that change by reading. It decides only who is asked last. The ballots that an answer needs, and the check of such a refusal against the latest configuration version, are as they were.
