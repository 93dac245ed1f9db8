# others-spend-allowances: others could spend a member's allowance of retries

The review of 0856bba found it in the documents and the journal.

## How it showed

A league could spend the common three quarters of an authority's budget for rows that save nothing. An honest member then had 863 retries there, which is less than one call.
A Byzantine authority's copy of a cancellation or a hold also made the original count as its sender's retry.

## Fix

From version 3 the budget is large enough to keep a whole call for each of up to 700 members, venues and operators, which nobody else can spend.
Each cancellation or modification that another authority's batch saves now excuses one of ours that was on its way, as obligations and sides already did.

## Cost

With 600 members, a Byzantine authority can have 4.1 million old rows ordered again in one burst, where that was 2.1. The rate afterwards is the same.

At first any such change excused any other, so a league's old cancellation could take a member's excuse. They now go by digest. That costs one reading of each rival batch, and only if a change of ours saved nothing.

## The allowance for forwarding

A member could also spend an honest node's allowance for forwarding, with rows that had no effect. Others' transactions there then waited for that node's turn to propose.
Its peers cannot tell whose fault that is, since a Byzantine node can forward anybody's rows. But the honest node knows its callers.

It now keeps an account for each (replica/callers.go). A caller owes for a row from when it is forwarded until it has an effect, and all debts together shrink at half the pace at which the allowance comes back.
Half of the allowance is in equal portions, which is about eight rows each for 600. Beyond that a caller's entry is forwarded only while it owes less than is left of another third. So one waster leaves room for others' full calls,
and no league spends the allowance or another's portion. An entry that is held back stays in the pool, is proposed in its node's turn, and is looked at again every 50 ms.

Counting only what has proved fruitless was weighed. It would never touch honest load, but each of 600 members could then waste two full calls before it was known.
The cost is a hash of each such row in each block, and that honest callers have about 1 MB on its way from one node, where they had 3.

## Tests

`TestAMemberCanRetryAFullCallBesideALeague` was expected to fail. `TestACopyOfACancellationThatIsOrderedFirstMakesNoRetry` and `TestALeaguesOldCancellationTakesNoOtherMembersExcuse` are new.

`TestOneMembersFruitlessRowsDelayNoOthersAtTheSameNode` was expected to fail. It gave the peer rows directly, and now sends them through the forwarding node, where the cure is. Its neighbours in callers_test.go are for leagues and repeats.
