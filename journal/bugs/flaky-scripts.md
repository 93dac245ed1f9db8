# flaky-scripts: two scripts can fail on a host that is late for long

The review of 0856bba listed it. Explained, and not changed.

`TestScripts/members` and `shaping` pass over late cycles, since those use no try. A host that is late for eight cycles in a row or more can fill [the score](../../spec/outages.md#late-cycles), and a late cycle then counts.
That is the rule, and such a host is [starved](flaky-long-suites.md). The two runs that ran out of time were on such hosts too, by their records.
