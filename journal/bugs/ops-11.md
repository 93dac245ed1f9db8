# ops-11: a newcomer never learnt of its seat, though known addresses answered

## How it showed

A newcomer with the first genesis waited for ever once all ten nodes to which it links had been replaced, although five others answered at addresses in that genesis.

## Cause

It asked for handovers only at the seats to which it links. A node that held its seat already, and was wiped or away, made the same mistake.

## Fix

A newcomer asks at every seat's address, its own included. A running node also asks the seats to which it never links, for as long as it hears too few of its group to include an honest node.

## Tests

`TestANewcomerFollowsHandoversFromAnyAddressThatItKnows` is the case that first showed it. Before the fix it printed `titlenet/0 is not ready`.
`TestANodeThatWasAwayFollowsHandoversFromAnyAddressThatItKnows` shows the second mistake.

## Cost

A ledger replica that is cut off from its group also asks the other ledger's four replicas. No format changed.
