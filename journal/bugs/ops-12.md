# ops-12: steps of the runbook could not be carried out

## How it showed

By reading. No command printed the balances of an audit, on which the remedy for a stolen issuer's key rests. A thief could block the stated motion to replace an operator. The row for a venue's key was in the wrong table. The units let a node write to no archive folder, nor to the data folder of its old keys.

## Cause

Those steps had never been tried.

## Fix

`korvane audit --balances CYCLE` prints them. It takes a cycle because two ledgers' exports may end in different cycles, and because a thief's mints pass an audit. The runbook has steps for a stolen issuer's key,
and for comparing the ledgers with an export. Another operator proposes to replace a stolen operator's key. The units can write under `/var/lib/korvane` and `/srv/korvane`.

## Tests

`TestScripts/history` prints the balances of two cycles, and exports a ledger while no authority runs. Before the fix there was no such flag. The units have still not been run under systemd.

## Cost

A node's unit can write in the data folders of the host's other nodes, which already run as the same user.

## The attempt to break it

By reading, a second reader tried `--balances` with cycle 0, with the last cycle, and with ledgers whose exports end in different cycles. Balances are printed only for a cycle that both have reached. Nothing was found in that way.

Another reader then [carried out the runbook](../runs/guide-and-runbook-after-the-fixes.md) on real processes, as far as minting the balances on a second network. The balances of the last cycle before a theft had the thief's mint in them
([ops-balances-after-theft](ops-balances-after-theft.md)), and `may-destroy disk` needed a key that the step before had destroyed ([ops-disk-after-key](ops-disk-after-key.md)). The remedy also left out that a new network needs new folders,
and what motions had added. The units passed `systemd-analyze verify`, and a node made no system call that they forbid.
