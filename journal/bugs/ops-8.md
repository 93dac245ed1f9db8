# ops-8: `genesis` took any name as an ISIN

## How it showed

This is also known-11. `hello` could be listed, minted and traded, and its holders' ISO 20022 messages were then invalid.

## Cause

Only a motion checked the name.

## Fix

`korvane genesis` refuses a line that is no ISIN. A genesis can still be made in other ways, so a statement writes such a name as `OthrId`.

## Tests

`TestAGenesisListsOnlyISINs` printed `with the security "hello", korvane genesis exits with 0`. `TestEverySecurityThatCanBeListedHasValidStatements` printed `semt.002.xml fails to validate`. Both are the first cases, and pass.

## Cost

None.

## The attempt to break it

By reading, a second reader followed the other ways to a listed name: a motion, `up`, `init --workload` and a genesis that is written by hand. The first checks the name, the second makes valid ones, and for the others a statement writes `OthrId`. Nothing was found.
