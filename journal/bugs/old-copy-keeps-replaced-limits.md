# old-copy-keeps-replaced-limits: a list that is given to an old copy of a gateway's folder does not replace later rows

- **Severity:** wrong answer
- **Who is affected:** Firms that change credit or parties on a copy of a gateway's folder that has yet to catch up, such as a backup before its gateway has started.
- **What happens:** `gateway lend --stop`, `--limits`, `--collateral` and `gateway party` report success, but end only the limits, bonds and ids that the copy has. Those that were given since are in force again once it has caught up.
- **What to do:** Give these commands on a host whose gateway is running and healthy. After a restore, give them again once it has caught up.

## Cause

A command asks the network nothing. Its setting is kept as the rows that it has changed, and only those are changed again after the copy has caught up.
For the same reason, `--collateral` alone puts back the copy's old rate. A fix must keep what the command meant, and not only its rows.

`TestAListReplacesWhatItsCopyHasYetToLearnOf` is expected to fail.
