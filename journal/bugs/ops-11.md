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

## The attempt to break it

By test: with the second half of the fix taken out, `TestANodeThatWasAwayFollowsHandoversFromAnyAddressThatItKnows` still passed. It did not wait for the replaced nodes to exit, and until then they tell of the handovers at their old addresses.
Both tests now wait for that. Without the fix that one then prints `gave up waiting for [titlenet/0] to be ready`, and with it both pass.
