# small-cycles-leak-amounts: a small cycle's bound told what a member holds

## How it showed

The review of 0856bba listed it. A member that knew all of a small cycle's trades could work out a short counterparty's cash from the published bound.

## Cause

The bound is what members' funds allow. With one short member, that is its balance. `GetCycle` gave it to 0.01%, and the metrics port exactly.

## Fix

In a cycle that settles under 1,000 legs, both give all that was due as the bound. Operators still see the real one, with their watch key. Trades would be no measure, since two members can add any number for nothing.
To add 1,000 legs they must own and deliver 500 different securities, and they then [learn something](padded-cycle-leaks-balance.md) only if one member alone is short.

The other two figures depend on no balance beyond which trades settled, and name nobody.

## Cost

In a small market, members no longer see how near netting came to the best choice.

## Test

`TestACyclesSharesDoNotTellWhatAMemberHolds`.
