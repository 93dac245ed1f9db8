# audit-record-chooses-roster: an audit record could name any roster, and its entries were verified by that one

## How it showed

A ledger's audit log went back to epoch 0 after a handover, for an instruction that a retired key had signed. The council's audit log was of epoch 1, by a handover that no motion had brought and that was only in the files' headers.
Both passed, and the second report said that no seat had been handed over. It takes a quorum's node keys to sign such an export.

## Cause

The audit believed the epoch in each audit record, unless it was later than the signed head's.

## Fix

Epochs may not fall within a file. Each of the council's audit records must be of the epoch that its own state machine has reached.

## Tests

audit: both cases of `TestAnAuditRecordCannotChooseItsRoster` printed `PASSED: the history is sound`.

## Cost

None.

## The attempt to break it

By reading, the log and the council count a handover by the same test, which is that it comes first in its block, has the next number and is genuine. Its own block is of the old epoch for both. So no proposer can make an honest audit record's epoch differ from the council's.
`TestSeatsChangeHandsAndReservationsSurvive` passed again on real processes.
