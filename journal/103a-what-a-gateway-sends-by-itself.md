# 103a What a gateway sends by itself

## Holds and revocations from an outage

After an outage the first cut is held for 10 s, so that a revocation can beat a venue's backlog. A back office that repeats once a minute misses that. With [the seal](103-the-seal.md), nothing is signed during the outage either.

So each hold and revocation that is `unknown` is listed in a table, and a loop sends it again every 200 ms once the folder can be sealed. Revocations go first, and holds wait for them for at most a second.

| option | why not |
| --- | --- |
| Look through all open entries | A long outage leaves many sides open, and each would be decoded five times a second |
| Wait until the first call has timed out | That is 15 s by default, which is longer than the cut is held. The loop skips only what a call of its own process is working on |
| One batch of all holds | One shard that is away would fail the read for all. They go in up to 64 lots |
| Send releases and marks too | From an outage they yield to any other desk's change, and a late release can only do harm |

With all seven authorities killed and the gateway restarted, the revocation was saved 0.9 s after the council was ready, and the hold after 1.0 s. That is one run of `TestAGatewaySendsHoldsAndRevocationsFromAnOutageByItself`.

## Withdrawals that a recovery has lost

If a gap loses a withdrawal, its side is live again, beside the correction that the firm sends next. So sides must wait until the withdrawals have been sent again.

The sweep that checks every result reads the network for each entry, and needs both ledgers, so sides cannot wait for that. A pass of its own reads the folder, newest first, and asks the network only about cancellations and what they have ended. Whoever needs it runs it: the watcher, or the first side. The seal that precedes a side is also what tells the gateway of the recovery.

In a drill on real processes, the council was recovered from a disk that lacked a withdrawal and a hold. The folder sealed again, the first side was withdrawn before its correction was answered, and the hold was back 2 s later.

The pass decodes every entry of the folder once after each recovery of the council. That was not timed on a large folder.
