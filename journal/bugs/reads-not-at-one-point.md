# reads-not-at-one-point: open amounts and lists of sides combine unequal answers

**Found by.** The review of 0856bba, by reading.

**How it showed.** See [the design](../80-reads-at-one-point.md).

**Cause.** Nodes cannot answer for a past point.

**Fix, in part.** A row that changes and changes back is seen: at the marked block, the node checks in memory which sides wait under each trade id. The SDK asks again until three authorities give the same open amounts.

**Still open.** While trades flow, no three agree, and after a second the SDK takes the middle figures as before. A count at a point of the caller's choice would give each caller a count of its own, of up to 4 million obligations, where all now share one.
A list of sides is read page by page at its reader's pace, so a node would have to keep a past book for as long as any reader likes. Each side in it is agreed, and none is missing that waited throughout.

**Cost.** Two lookups in memory for each open row of a read. `Mandates` can take a second longer.

**Tests.** `TestRowsThatChangeAndChangeBackAreOfTheMarkedBlock` and `TestAMandatesOpenAmountsAreOfOneMoment`. The latter's twin, `TestAMandatesOpenAmountsAreOfOneMomentWhileTradesFlow`, is expected to fail.
