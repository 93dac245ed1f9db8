# 139. Mends up to the cut

## The problem

On 15 hosts, the last mend of a rush began 4 to 8 s before the cut-off ([144](144-the-record-day-in-full.md)). None was called for unless it would end in time if it took as long as the last,
with half of the balance check's lead to spare. In a rush that lead grew to 2 s. So the slower the host, the more it left to the cut.

## The timetable

Nothing replicated depends on any of this.

| question | before | now |
| --- | --- | --- |
| When is it too late for a mend? | when it would not end in time | When there is no time for its overhead. The rest is work that the cut would have had to do. |
| What is its overhead? | all of the last | What the last took beyond the cycle's best time for a row, and at least a quarter. An auction's knots are all overhead. |
| How long does its vote take? | half the lead | As long as the last vote for a mend did. |
| When is it due? | after a third of the time | Also when the rows that wait would take a sixth of the time that is left. An eighth made 22 mends in a test that allows 20. |
| When is a further draft too late? | by the last draft's time | Also by the rows that wait, and by the first draft's time if it must be a whole one. No mend can run beside it. |

We first took twice the best time for a row. That made small mends look cheap, and the benchmark's last one ran 92 ms past the cut.

In a later run on 15 hosts, which had the first and the fourth of these, the cycle with the new issue had 13 marks. The last began 30 to 80 ms before the cut-off, and the ledgers had applied the certificate after 445 ms. It had taken 5.7 s.
That run's rushes still took 5.4 and 2.4 s. Each repair untied the carried issue afresh, and the lists by account were moved ([138](138-a-repair-costs-by-its-late-rows.md)).

## Should the cut abandon a mend?

Once, the cut waited 15 s for a mend of 43. But a mend that is taken back leaves its rows to the cut's own repair, under the same bounds. That could halve the wait at best, for an undo log over every queue and heap, so it was not built.
A whole draft is abandoned, and one went on for 6 s all the same: the lanes of the search's auction had lost the flag, and package `unwind` never had it. Both look at it now.

## A lock that was fetched after all

In 6 of 12 cases a replica took 0.14 to 0.55 s to store a lock of 4.5 MB, on an idle host, and in the others 14 to 41 ms. An inbox threw away the fragments that it had if they were too few when the attestation came, and fetched.
It now keeps them, and the fragment that makes the quorum ends the fetch. **That this was the cause is inferred from the times.** The logs do not say who fetched.

## Not built

- **Staging a mend,** without a balance check. By arithmetic it would shorten the lock by a third when the log is slow, and gain nothing when it is not.
- **Archiving the records of long-dated trades** ([disks-fill-for-good](bugs/disks-fill-for-good.md)) needs a third kind of volume in every checkpoint.
- The slow cycles beside 35 million that wait ([113](113-failures-off-the-path.md)) were not looked at again.
