# ops-balances-after-theft: the remedy for a stolen issuer's key minted the thief's money again

## How it showed

A second reader followed the runbook on a real cluster. A thief minted 999,999 just after cycle 49 had settled. The runbook says to print the balances of the last cycle before the theft, and to mint them on a new network.
`korvane audit --balances 49` gave the member 1,002,692, where its statement of cycle 49 closed with 2,693.

## Cause

The audit noted a cycle's balances just before the *next* cycle settled, or where the export ended. So they had up to one more cycle of mints, burns and transfers. AUDIT.md said so, but the runbook and `--help` spoke of the cycle's end.

## Fix

The audit notes them just after the cycle settled, which is where a statement closes. So members can check the list against their statements, and two exports give the same list for a cycle.

## Tests

`TestTheBalancesOfACycleHaveNothingThatCameAfterItSettled` had the thief's mint and burn in the list before the fix. `TestScripts/history` now lets a cycle settle after its deposits, and expects the same figures as before.

## Cost

The list has nothing of what the ledgers did after an export's last cycle. No format changed.

## The attempt to break it

By reading, a second reader looked for a cycle that only one ledger has settled, an aborted attempt, and a reservation's certificate, as moments at which the list might be noted twice or too soon.
It is noted only at a cycle's commit, and printed only if both ledgers' logs reach that. `--balances 0` now lists nothing, since no such cycle settles. Nothing was found.
