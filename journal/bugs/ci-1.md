# ci-1, ci-2 and ci-3: `TestShortRun` failed now and then, and deleted the record of its failure

## How it showed

`TestShortRun/a_bad_row_spoils_its_neighbour` failed in two runs of three, and `TestShortRun/an_obligation_with_time_to_spare_is_too_late` in one of four. Neither left its record behind.

## Cause

These were faults of the test. Each doctor plants a lie in the first answer that suits it, and expects the judge to object. The first could pick the answer to a forged bundle,
of which `BAD_SIGNATURE` is the truth. The second could pick the answer to an unmatched side, whose refusal the judge did not read. The record was removed by a deferred call,
which runs before parallel subtests do.

## Fix

The first doctor passes over calls in which every row was refused, and the second passes over sides. The record is removed by `t.Cleanup`. No limit, seed or load changed.

## Tests

`TestTheDoctorOfBadRowsSpoilsAGoodRowWhicheverAnswerCameFirst` and `TestTheDoctorOfLateRowsPicksAnObligationWhicheverAnswerCameFirst` put the awkward answer first.

## Cost

None.

## The attempt to break it

A second reader, by reading only, held the mended tests against the report. Each of the two doctors now alters only an answer that its change makes false, and must still break the same promise.
The scripts in cmd/korvane/testdata, which failed across midnight, were searched for a command that looks a trade up under today's date after another has signed it. None is left, and the README names its date too.
