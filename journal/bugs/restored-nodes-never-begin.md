# restored-nodes-never-begin: a recovered group in its old folders never started

## How it showed

The seventh hunt put the new keys in the lost nodes' folders.

## Cause

Their file `founded` names the genesis, which a recovery keeps, so the restore's mark counted as spent.

## Fix

`recover restore` removes that file.

## Tests

`TestEveryNewAuthorityIsRestoredToTheSameCheckpoints`.
