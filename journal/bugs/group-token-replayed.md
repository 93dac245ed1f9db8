# group-token-replayed: an auth token without `only` was good at every node of its group

Listed in the review of 0856bba. Fixed on networks that begin at version 3.

## How it showed

A Byzantine node could replay such a token at the others, and use up the member's share of them. The SDK and the Node.js example always name the node.

## Fix

Such a network refuses it with `BAD_PASS`. A replayed token cannot be told from its owner's, so nothing short of refusal cures it. Shares by address would give more to whoever has more addresses.

## Cost

A network that began at version 1 or 2 goes on taking them after its switch, because a member's running program may sign them. Only a member that does so is exposed there.
Such a program must name the node before it can use a new network.

## Tests

`TestNoAuthTokenIsGoodAtTwoNodes` was expected to fail. `TestBadCallsAreRefusedWhole` and the independent judge now send such a token to real nodes, and want nothing for it.
