# holders-from-a-gap: after TitleNet's recovery, a record cycle had other holders, and nothing said so

Fixed.

## How it showed

An account transferred 700 bonds, and the list of cycle 20 showed them at their new owner. TitleNet was then lost, and recovered from an earlier export.
`korvane holders --cycle 20` now showed them at their former owner, and exited with 0. It still did after the transfer had been sent again. A coupon by that list pays the wrong member.

## Cause

The new replicas carry out the lost cycles again without the lost transfers, and with the issuer's advances. What is sent again counts only for later cycles. The plan states the gap, but in blocks, and nobody who reads a list sees that.

## Fix

The true list cannot be rebuilt, since the transfer's place is lost with it. So the command prints what the ledger has, says `LOST_HISTORY`, and exits with 3.
It does so for each cycle that TitleNet applied after the surviving history, and that closed before the recovery was enacted. To print nothing would leave the issuer no list to correct.

A later cycle's list is the ledger's true state, but still lacks whatever has yet to be sent again. The SDK's `Holders` and the statements are unchanged.

## Tests

servicing: `TestAListFromAGapIsNotCalledGood`. On real processes, the same story exited with 3 for cycles 19 to 25, and with 0 for those before and after.
