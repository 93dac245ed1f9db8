# 90a. Places, an outage's room, and waits for a lock

## Places of dated trades

A shard must know before it acknowledges a trade that the council has room for it. It hears of no outcome.

| option | verdict |
| --- | --- |
| One count for all shards, of which each takes its part | No. A shard that has just filled its part keeps it, while another is given room, so a member could pass its limit. |
| Tell the shards what has ended | No. A shard frees a place at a cancellation, even of a trade that has settled, so a place could be freed twice. |
| Let the shards read outcomes | No. A shard's history could then not be audited without the council's. |
| Count by shard what is due and still open | Chosen |

The council has those in its book, with their shards. What is not yet due the shard can count itself. Both the old count and the new one are upper bounds, so the lower is safe, and a count may be skipped or coarse.

## The room that an outage hands on

Weights from settled business would not tell a league from the largest firms: two members can settle any number of trades of a cent with each other. So the cure is the one for an ordinary cycle. Some room is kept from whoever comes first.

## A payment behind a lock

To take one back needs no new kind of row. Gateways already use up an id with a row that can only be refused, and every release can sign that. An expiry lost, since a ledger has no clock.

Trying the queue at every credit would be quadratic. One pass at the end of a block, and up to three more for chains, bounds the work by the queue's limit.
