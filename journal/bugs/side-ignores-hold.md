# side-ignores-hold: `side` called a refused row with `hold` matched

**Found by.** The review of 0856bba.

**How it showed.** The trade then settled, though the member believed it held.

**Cause.** A side's status did not say whether it was sent on hold.

**Fix.** `GetSides` tells the sender, and `side`, `withdraw` and `unmatched` compare or show it. If older nodes answer, the command says that it could not compare.

**Cost.** The API has one more field.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn`.
