# earnings-change-after-the-cut: what a cycle earns changes under its attempts, and a restarted authority stops

## How it showed

A reading of version 4 before its release found it. No release had it.

## Cause

What a disturbed cycle earns the mandates was worked out, each time, from the list of overdue cuts. Two things change that list after the cut: its oldest entries merge once it has 32, and a change of the schedule renumbers them.

- With a ledger away for more than 32 cycles, an authority that restarted dealt more allowances than the attempt had. It stopped at the commit, with "a commit gives the outcomes that were proposed". A change of the schedule did the same.
- If the held cut itself made cycles twelve times as long, nine cycles' backlog earned two limits, and the rest was rejected. If it made them shorter, the same backlog earned once for each short cycle, and let more through than it should.

## Fix

The cut fixes the count, and the snapshot holds it until the commit. The list of overdue cuts is again only for waits, with version 3's rule.

To keep the count with the attempt, as its mandates are, would have cured only the stop.

`TestWhatACycleEarnsIsFixedAtItsCut` has five cases, and audits each.
