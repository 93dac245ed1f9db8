# restarted-gateway-knows-no-accounts: a gateway that has just started refuses its client accounts' instructions

## How it showed

On real processes, a hold that named only the reference of a client's side was saved. Repeated just after a restart, or at a restored folder, it was refused as `REFERENCE_REUSED`, in 2 tries of 2.
In a test, a gateway that was started in an outage refused a new hold as `WRONG_ACCOUNT`, and all else for the account as `UNKNOWN_ACCOUNT`. Such a refusal is kept for good.

## Cause

A gateway begins with the genesis, which has no accounts. It looked for a target's account only if it knew of one, and believed that an account was unknown even if it could not ask.

## Fix

The folder alone now gives a change its account, and a gateway asks for the amendments for up to 2 s before it listens. While it knows only the genesis, an instruction for an account whose key it has is taken in doubt, like one with an unknown counterparty.
An instruction in doubt used to skip the check for `WRONG_ACCOUNT`, and no longer does.

A hold that one host took in an outage, for a client's instruction that only another host knew, was dropped when it was taken again. It now gets its target's account then. So, [later](unsealed-word-loses-its-place.md), do the other changes.

The first three tests of `restart_test.go` have these cases.
