# withdraw-other-terms: `withdraw` ended another side than the row's

**Found by.** The review of 0856bba.

**How it showed.** A row that had been refused as `SIDE_CHANGED` was called withdrawn. The good side under its reference had ended.

**Cause.** A withdrawal has only a name, and nothing compared the row's terms.

**Fix.** Every command that sends only a name first compares the row with what is saved. If another side arrives between that read and the withdrawal, the answer says so.

**Cost.** One read.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn`.
