# A fourteenth hunt

Coupons, redemptions, parts of reservations, defaults, giving up a close and the calendar, at f6cf8c6b, by a tester who wrote none of them.
It used `korvane up` with cycles of 3 s and one gateway, and stories for whatever takes days.

It found [one fault with three effects](../bugs/give-up-never-read.md), in the gateway. Nobody was paid twice, and nobody lost cash or bonds.

| tried | result |
| --- | --- |
| Six coupons, each run six times at once with kills after 30 to 300 ms, and then repeated | Each holder was paid once, by the balances. |
| One coupon at three rates at once; another rate later; a suspended holder | One rate was paid, and the others got `COUPON_DIFFERS`. The suspended holder was paid. |
| Offers from a stranger, below par, and for bonds that had been moved; three acceptances at once; old and new lists in turn; the same at a gateway | Each bad offer was refused, and a holder made one trade. |
| Four draws of 400 from 1,000 at once; replays with the same and other terms, by command and gateway; a draw by the holder; a draw on a part | Two were drawn. The list of holders and the statement agreed. The audit of the whole run passed. |
| Giving up a close alone, against a plain request, during a suspension and after a default | No close ended without both requests or the default. |
| In stories: giving up a repo whose cancellation had overtaken it, with a stranger's trade next in the shard | The stranger's trade was untouched. |
| In stories: forward sides matched after their date was forgotten, as repos, on hold, cancelled, given up and defaulted, and replayed daily for three weeks | None was saved twice, and the audit passed. Two stories with shapes failed the audit, since the tester's own rows were `BAD_SHAPE`. |
| `holders` with a member's key, and with the other issuer's | The command refused both. The node's own refusal was not tried. |

Two things cost nobody money, and were left:

- An agent can send its offer on hold. The holder is told `accepted`, and keeps its bonds until the agent releases the trade.
- By reading, the check of an agent's cash leaves out offers that are accepted and have yet to settle.

Holidays against saved trades were only read. No node was killed, and no ledger was recovered.
