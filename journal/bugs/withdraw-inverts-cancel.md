# withdraw-inverts-cancel: `withdraw` ended the sides that a file said to keep

**Found by.** The review of 0856bba.

**How it showed.** The row with `cancel=false` was withdrawn, and the one with `true` was refused.

**Cause.** `withdraw` borrowed the checks of `match`.

**Fix.** Each command names its purpose, and one function vets all rows by that. See [the design](../84-members-commands.md). That also showed that `hold`, `release-hold` and `urgent` passed over `cancel`, and that they, `obligation` and `request-cancel` passed over `reference`.

**Cost.** A row with a reference costs those commands a second read, and must be the side that was matched.

**Tests.** `TestEveryCommandHonoursOrRefusesEveryColumn`.
