# end-balances-omit-settled-cycle: the list for a new genesis lacked a cycle that had settled

## How it showed

The eleventh hunt killed both ledgers after they had locked a cycle. The council committed it, and a member had the proof.
`audit --balances end` passed, counted the trade as settled, and listed the balances from before it. A new genesis would have undone the cycle.

## Cause

[The list](new-genesis-wrong-balances.md) applied a commit to a lock only if the other ledger had it. It never asked the council's part. Draws and releases on their way were left out in the same way.

## Fix

Each lock that is left at the end gets the certificate that the council's history or the other ledger's has for it.

## Cost

The audit keeps the verdict of each certificate, where it kept a flag. It was not timed.

## Tests

`TestTheLastBalancesHaveAllThatTheCouncilHasMadeFinal`.
