# outcomes-need-ledgers: old outcomes could not be listed while a ledger was down

**Found by.** The review of 0856bba, by reading.

**How it showed.** `outcomes --to` had no answer.

**Cause.** It always asked both ledgers for the last settled cycle.

**Fix.** With `--to` or `--follow`, the council's word will do.

**Cost.** None.

**Tests.** `TestScripts/outcomes`.
