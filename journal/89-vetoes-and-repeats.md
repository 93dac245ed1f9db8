# 89 Repeats that may be new, and signatures that cannot be taken back

The options below were reasoned, and none was timed.

## The same line, after its result was printed elsewhere

See [old-note-swallows-payment](bugs/old-note-swallows-payment.md).

| option | verdict |
| --- | --- |
| Notes expire | Rejected. A repeat after a long outage would pay twice. |
| Fail once if the order was carried out earlier, and end the note | Rejected. A loop that runs until it succeeds would pay twice. |
| Always ask if the order was carried out earlier | Rejected. That is the usual end of an outage, so "run it again" would mostly not finish. |
| Take a line for new once another computer has printed the result | Rejected. Its user may not know that a colleague has repeated it. |
| **Ask only if another computer has printed it, or the note is old** | Chosen. The ledger is all that two computers share, so the other leaves a used id there. |

## Barring a whole trade

See [restored-gateway-cancels-signed-trade](bugs/restored-gateway-cancels-signed-trade.md).

| option | verdict |
| --- | --- |
| Never call a whole trade cancelled | Tried in 0579c5ac. It takes that answer from every firm that has restored nothing. |
| One party bars the identity | Rejected. A correction under the same trade id could not be saved, and a member could squat on another's ids. |
| One party bars the terms for good | Rejected. A declined trade that is instructed again has the very same signature. |
| **A proviso on the terms, in versions** | Chosen. A later version lets the trade in, and no replay undoes that. A third value holds the trade from its first cycle, which ends [hold-loses-race](bugs/hold-loses-race.md). |

It must not let anybody out of what is saved, so the shard looks for the identity first. A mandate must go on binding, so only the venue has a proviso for its trade. A thief's provisos are recorded under the stolen key, and end with it.
The price is that a counterparty who holds a signed trade has nothing sure until it is acknowledged. That was already so of a side.

Other trades must not pay a lookup for this. A proviso leaves the marks of an early cancellation, so only batches of a marked date are screened twice.

## Whether a mandate is later than a revocation

See [outage-revocation-ends-later-mandate](bugs/outage-revocation-ends-later-mandate.md).

| option | verdict |
| --- | --- |
| The member signs a time | Rejected. The last release's commands sign none. |
| The gateway remembers the number at its last probe | Rejected. If it alone is cut off, it would spare a mandate from long before the revocation. |
| The mandate's cycle | Too coarse alone. It serves after a restart. |
| **Each authority tells how long it has known the mandate** | Chosen. Ages need no common clock. Five who lacked it leave too few to have acknowledged it, whoever lies. |
