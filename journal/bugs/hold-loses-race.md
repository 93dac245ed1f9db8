# hold-loses-race: a trade could settle before its hold arrived

**Found by.** The review of 0856bba, by reading.

**How it showed.** A side that matched just before a cut-off was due before `hold` could be sent.

**Cause.** Only JSON could send a side on hold, and no help said so.

**Fix.** `match` takes `--hold`, and the column `hold`. In version 3 `hold` also takes a signed trade that is not yet saved, by a [proviso](../89-vetoes-and-repeats.md), and the shard then saves it on hold.

**Cost.** None.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn`, `TestATradeCanBeHeldBeforeItIsSaved` and `TestScripts/repeats`.
