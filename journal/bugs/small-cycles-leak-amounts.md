# small-cycles-leak-amounts: a small cycle's bound told what a member holds

## How it showed

The review of 0856bba listed it. A member that knew all of a small cycle's trades could work out a short counterparty's cash from the published bound.

## Cause

The bound is what members' funds allow. With one short member, that is its balance. `GetCycle` gave it to 0.01%, and the metrics port exactly.

## Fix

At first, both gave all that was due as the bound of a cycle of under 1,000 legs. A seller could [pad a cycle](padded-cycle-leaks-balance.md), so now only operators see the real bound of any, with their watch key.

The other two figures depend on no balance beyond which trades settled, and name nobody.

## Cost

Members no longer see how near netting came to the best choice.

## Test

`TestACyclesSharesDoNotTellWhatAMemberHolds`.
