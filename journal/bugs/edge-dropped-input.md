# edge-dropped-input: `match` sent a withdrawal as a side, and `statement` dropped two flags

## How it showed

In the attempt to break [edge-2](edge-2.md), on a running network. Given a JSON row with `"withdraw": true`, `match` sent a side that bound the member. Given a row whose `sender` was the seller, the buyer's `match` sent it as the buyer's own.
`statement` took any unknown format beside `all`, and took `--exceptions` with formats that have no use for it.

## Cause

Those fields were overwritten, and those flags were not looked at.

## Fix

Each is refused. `withdraw` and `side` also refuse a row of another sender.

## Tests

`TestScripts/flags`. Before the fix, `match` printed `side "A": unmatched` of the withdrawal.

## Cost

None.

## The attempt to break it

By reading, a second reader followed each field of a JSON row and each column of a CSV file through `match`, `withdraw`, `request-cancel` and `sign`.
A CSV column that the format does not have is dropped, as the help says. Nothing else was found.
