# judge-blind-to-version-2: the independent check does not judge every promise

Open. Listed in the review of 0856bba. This also stands for judge-accepts-more.

The judge has learned how long a queue may last, and that a revocation before the cut-off ends it. A second reader found it laxer than the documents:

- It believes the service's `disturbed`, and does not hold that against the faults that were dealt.
- It allows any number of aborts for an outage or a mandate.
- It does not check that a trade had its whole wait for room, or its time to fund.
- It does not check that a new key, or a revocation after the cut-off, stops a queue.

It still does not judge turns, weights, the gateway or recovery.
