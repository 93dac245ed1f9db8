# second-recovery-unguards-burn: after a second recovery, the issuer could take back an advance that was repaid

## How it showed

The tenth hunt recovered a ledger twice, and lost no payment the second time. A `recovery-` burn of an advance that had since been repaid then took the member's own money, and the audit passed.

## Cause

Whether such burns are [held against what is owed](advance-taken-back-twice.md) depended on the latest replay alone, while the advances outlive it.

## Fix

Once any replay has named lost payments, they always are, in the ledger and in the audit.

## Cost

After a recovery that lost no payment, a ledger goes on looking for rings if an earlier one had. It was not timed.

## Tests

`TestASecondRecoveryLetsTheIssuerTakeBackNoMore`.
