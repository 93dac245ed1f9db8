# edge-2: `sign --cancel` ignored `--venue` beside a file

## How it showed

`cancel` said `cancelled` of a trade with no venue, and the venue's trade settled.

## Cause

Each command chose for itself which flags to apply to a file's rows, and dropped the others.

## Fix

All commands now get their rows from `rowFlags.read`. Beside a file it applies `--venue` and `--trade-date` to rows that lack them, fails if a row says otherwise or was signed with no venue, and refuses every flag
that it does not know to be used. A file's rows never get today's date by default. `cancel` also warns when no trade of that name had been saved.

A search of all other flags found more that were dropped, and those are now refused: `--trade-id` beside a file of sides; `join --data`, and a worker's addresses, when `node.toml` says otherwise; the flags of a new workload beside
`generate --divide`; `--late-ms`, `--fault-gap-ms` and `--share` without what they qualify; `check --summary --outside-faults`; and `replay`'s `--record`, `--history` and `--first` at a driver that has no use for them.
`mandate --revoke=false` signed a mandate with limits of 0, `up --workers 0` ran a cluster's old workers, and `match` would send a modification in a JSON file and call it matched.

## Tests

`TestScripts/venue_files` has the first case, and printed `trade "X1": settled in cycle 7` before the fix. `TestScripts/flags` and `TestScripts/deploy` have the others.

## Cost

`obligation`, `hold` and the like no longer take a trade by flags and a file at once. `cancel` makes one read before it sends, for at most an eighth of `--timeout`.

## The attempt to break it

A second reader held every command's flags against what it does with them, by reading, and tried the suspects on a running network. `--venue` beside a file holds. `match` still overwrote two fields of a JSON row, and `statement` dropped two flags: see [edge-dropped-input](edge-dropped-input.md).
