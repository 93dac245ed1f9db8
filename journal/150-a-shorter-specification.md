# 150 A shorter specification

## The problem

At 595e46c8 spec/ had 40,773 words by `wc -w`. Of those, 2,167 were generated and 1,659 were in spec/history, which left 36,947 against a budget of 20,000. It mixed four things: bytes and replicated rules, the tuning of our nodes and SDK, each earlier version's rules inline, and second copies of the schema's comments and the operators' pages.
Its sentences were already too dense to act on.

## Options

| option | words that it takes from spec/ | chosen |
| --- | --- | --- |
| Shorten the sentences | not tried | No. They were already too dense. |
| Move the costs of messages and the coupons' ids, unchanged | 4,890 | Yes. Another implementation need follow neither. |
| Move other notes on our code to its packages: heartbeats and delayed cuts, the queue and pacing of `Submit`, a gateway's records, missed cycles, recoveries' files, the vectors' sections | 4,200 | Yes |
| Say in each call's comment whom to believe, and generate the list; likewise the kinds of claim | 1,650 | Yes. The generator refuses a call whose comment does not say. |
| Gather the rules of versions 1 to 3 in spec/history | 960 | Yes |
| Delete what the schema, the reference or the operators' pages already say, and turn tables of prose into lists | 6,400 | Yes |
| Generate the table of changes, or the reasons' conditions | about 400 each | No. The code has neither as text, so the words would only have hidden in comments. |

The figures for moves are the growth of their destinations, and the deletions are the remainder. The remainder includes tables' bars, which `wc` counts as words, and is net of sentences that grew.

## The result

The present version has 18,852 hand-written words. spec/history has 2,621 and a budget of its own, so both together have 21,473. The generated pages have 4,783. About two thirds of the cut is therefore a move.

Three moved pages describe rules that are replicated or stored, and an implementer of a whole node would need them: the sharing of missed cycles' capacity, a recovery's traces and rings, and the contents of a gateway's records. The specification links to each.

## Where the old pages and the code disagreed

The code was right each time. The check covered the order of refusals, mandates' checks, the totals, the time to fund, the kinds of claim and the changes. Other rules were carried over from the old text.

- The order of a shard's refusals lacked `NOT_A_SETTLEMENT_DAY`.
- The reasons that a lagging node may give wrongly lacked `KIND_NOT_IN_FORCE` and `PART_NOT_IN_FORCE`.
- `ALREADY_SAVED` was missing from the answers that one proof settles.
- `GetPositions` takes 4,160 assets. One page said 4,096.
- Tags 71 to 74 were both defined and listed as undefined.
- A mandate that both skips and revokes is malformed, and an obligation that no sweep can settle is owed time to fund. Neither was written down.

## What went wrong

The first draft came out at 18,109 words, and had lost about forty small facts, such as that only the cash limit judges a purchase. Reading the old pages against it found most of them. A list of the old pages' code spans and numbers that no longer appeared anywhere found two more: the path of a JSON call, and the genesis's keys for the replicas.

## One meaning for a word

In the same work, a node's posted *notice* became its announcement, the *credit* after an outage became a grace period, a heartbeat's *note* became a report, and five private kinds of *mark* became states, flags, markers and a secret.
These were left: the public `api.Mark`, the commands' notes of unanswered requests, which their messages name, and the names in the audit, whose stored results describe their books by reflection. So were the council's drafts, netting, intake and the gateway, which were being changed for speed.
