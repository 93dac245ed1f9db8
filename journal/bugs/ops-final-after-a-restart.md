# ops-final-after-a-restart: a restored authority called a cycle final that a ledger had not applied

## How it showed

By reading, and then with a real council whose timelines were restarted after every step. If the checkpoint lay between a commit and a ledger's receipt for it, `ListTimelines` said that both ledgers had applied the cycle.
The console believes that, and does not ask about the cycle again. After such a commit, or such an abort, the authority's `oldest_lock_seconds` and `lock_age_ms` were also zero, though the ledger might hold its locks.

A ledger that is out of reach keeps the council in that state, so a restart during an outage is the likely way to meet it. Members' answers do not depend on the timelines.

## Cause

After a restore, the recorder took every committed cycle for final, and resumed only the attempt that was undecided.

## Fix

The council's overview names the instructions that carry the last commit and the last verdict, which its snapshot already had. The recorder resumes each of those that lacks a receipt.

## Tests

`TestARestartForgetsNoLedgerThatOwesAReceipt` compares a recorder that was restarted at each step with one that never was. Before the fix, 12 of its comparisons failed.

## Cost

None. The times of a resumed attempt stay unknown.

## The attempt to break it

A second reader found nothing. By test, in 4,800 random histories with deadlines, backlogs, pages and reservations, a recorder was restarted after every block and followed for twelve more. It always agreed with one that never was.
By reading, a resumed cycle may add a line without attempts to the file of timelines, and the next start passes over such a line.
