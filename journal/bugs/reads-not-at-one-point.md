# reads-not-at-one-point: open amounts and lists of sides combine unequal answers

**Found by.** The review of 0856bba, by reading.

**How it showed.** See [the design](../80-reads-at-one-point.md).

**Cause.** Nodes cannot answer for a past point.

**Still open.** Not tried.

**Tests.** `TestAMandatesOpenAmountsAreOfOneMoment` and `TestRowsThatChangeAndChangeBackAreOfTheMarkedBlock` are expected to fail. Lists of sides have no test, nor have nodes of 49ec826, which ignore a point.
