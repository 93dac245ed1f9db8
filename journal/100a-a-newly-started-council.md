# A newly started council waits for one ledger

## The problem

A council that started on backups while both ledgers were out of reach confirmed a second history ([the bug](bugs/restored-group-serves-unasked.md)).
Nothing on its own disks can tell a backup from a restart. A test had been expected to fail on this since version 3.

## Options

None was timed: the check is one read of a closed channel for each call.

| option | verdict |
| --- | --- |
| Every group confirms only while it hears another | No. The ledgers never talk, so an outage of the council would stop deposits just when members must fund. Losing both ledgers would stop intake. |
| Every group waits once, at its start | No. A ledger that restarts beside a lost council could confirm nothing until the council was recovered. |
| Each authority waits once, for a ledger | Too strict. While both ledgers are away, each restart would take one more authority out of intake. |
| **It waits for a ledger, or for three peers that have passed** | Chosen. One of three is honest, so five or more that start together cannot pass themselves. A rolling restart needs no ledger. |

What to do with a write that comes meanwhile was the harder question.

| option | verdict |
| --- | --- |
| Order it, and withhold the answer | New trades would be saved behind their senders' backs, and each retry would spend the budget of rows that save nothing. |
| Refuse it unordered | After a power cut in which the council boots first, no hold, cancellation or revocation could land before the ledgers returned and the backlog settled. |
| **Refuse calls that have only trades and sides; order the rest, unanswered** | Chosen. |

Ballots and decrees never wait, since both ledgers may have to be recovered by them.
Nor do gateways' seals. The first version held those back too, and a gateway could then sign no hold or revocation until a ledger had returned. A seal moves nothing, and what follows it stays unconfirmed.

## A wrong guess

The first test killed the ledgers an instant after a confirmation, and expected the restored council never to pass. It failed in one of four runs.
A confirmation waits for one ledger to save its head, and the other may be the first to come back. So one ledger's answer is not proof.
Waiting for both would break promise 9 after every restart, so the rulebook states this limit.
