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
