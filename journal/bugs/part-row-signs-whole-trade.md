# part-row-signs-whole-trade: `match` and `countersign` signed a whole trade from the outcome of one part

**Found by.** The seventh hunt.

**How it showed.** A rejected part of 20 was booked again as 80.

**Cause.** Only `sign` and `submit` refused such a row.

**Fix.** Every command that books trades does. See [the design](../84-members-commands.md).

**Cost.** None.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn`.
