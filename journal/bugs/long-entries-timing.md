# long-entries-timing: a test looks for its long entries earlier

The review of 0856bba listed it. The test was wrong, so nothing is restored.

`TestEntriesTooLongForTheLog` looked at the log once, after settlement, and on a slow host that was 64 cycles later. Since 0c9d8c3a it waits for those entries before settlement.
[A second reader](../runs/13-changed-tests.md) found it as strict, by reading.
