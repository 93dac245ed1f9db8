# group-token-replayed: an auth token without `only` is good at every node of its group

Open. Listed in the review of 0856bba. No cure has been tried.

A Byzantine node can replay it at the others, and use up the member's share of them. The SDK and the Node.js example always name the node.

Refusing such tokens would break clients that follow PROTOCOL.md, so it can hold only on networks that are founded on a later version.

`TestNoAuthTokenIsGoodAtTwoNodes` is expected to fail.
