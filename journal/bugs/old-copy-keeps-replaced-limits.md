# old-copy-keeps-replaced-limits: a list that is given to an old copy of a gateway's folder does not replace later rows

## How it showed

On a copy that had yet to catch up, `gateway lend --stop`, `--limits`, `--collateral`, `gateway borrow` and `gateway party` reported success, but ended only the limits, bonds and ids that the copy had.
Those given since were in force again once it had caught up. A change of one term put back the copy's other terms, and the two spellings of a BIC could come to stand for two members.

## Cause

A command asks the network nothing. Its setting was kept as the rows that it had changed, and only those were changed again after catching up.

## Fix

Until a setting is sealed, its folder keeps its statements, and runs those again ([why](../136-the-gateways-journal.md#a-setting-on-a-copy-that-is-behind)). No setting now writes what it has read.
`TestAListReplacesWhatItsCopyHasYetToLearnOf` has 17 cases, of which 10 failed before.
