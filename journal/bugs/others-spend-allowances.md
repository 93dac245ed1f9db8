# others-spend-allowances: others could spend a member's allowance of retries

**Part of this bug is open.** The review of 0856bba found it in the documents and the journal.

## How it showed

A league could spend the common three quarters of an authority's budget for rows that save nothing. An honest member then had 863 retries there, which is less than one call.
A Byzantine authority's copy of a cancellation or a hold also made the original count as its sender's retry.

## Fix

From version 3 the budget is large enough to keep a whole call for each of up to 700 members, venues and operators, which nobody else can spend.
Each cancellation or modification that another authority's batch saves now excuses one of ours that was on its way, as obligations and sides already did.

## Cost

With 600 members, a Byzantine authority can have 4.1 million old rows ordered again in one burst, where that was 2.1. The rate afterwards is the same.

At first any such change excused any other, so a league's old cancellation could take a member's excuse. They now go by digest. That costs one reading of each rival batch, and only if a change of ours saved nothing.

## What is still open

A member can still spend an honest node's allowance for forwarding. That node's transactions then wait for its own turn to propose, and none is refused. Equal parts of that allowance would be 5 KB, which is less than one call.
A cure would have a node stop forwarding the rows of a member whose earlier ones had no effect. That was not built. `TestOneMembersFruitlessRowsDelayNoOthersAtTheSameNode` is expected to fail.

## Tests

`TestAMemberCanRetryAFullCallBesideALeague` was expected to fail. `TestACopyOfACancellationThatIsOrderedFirstMakesNoRetry` and `TestALeaguesOldCancellationTakesNoOtherMembersExcuse` are new.
