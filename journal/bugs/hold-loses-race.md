# hold-loses-race: a trade could settle before its hold arrived

**Found by.** The review of 0856bba, by reading.

**How it showed.** A side that matched just before a cut-off was due before `hold` could be sent.

**Cause.** Only JSON could send a side on hold, and no help said so.

**Fix.** `match` takes `--hold`, and the column `hold`. A trade that both parties sign still needs a later settlement date to be sure of its hold.

**Cost.** None.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn` and `TestScripts/repeats`.
