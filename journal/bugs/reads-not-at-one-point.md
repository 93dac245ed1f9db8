# reads-not-at-one-point: open amounts and lists of sides combine unequal answers

**Found by.** The review of 0856bba, by reading.

**How it showed.** See [the design](../80-reads-at-one-point.md).

**Cause.** Nodes cannot answer for a past point.

**Fix, in part.** A row that changes and changes back is seen: at the marked block, the node checks in memory which sides wait under each trade id. The SDK asks again until three authorities give the same open amounts.

**Still open.** If no three agree within a second, the SDK takes the middle figures, and marks them `Approximate`. Each still lies between two honest ones, as promise V7 says. A count at a point of the caller's choice would give each caller a count of its own, of up to 4 million obligations, where all now share one.

**Tried in vain.** In ec9d6186, an authority that is asked again counts up to the next round height of the log, so that callers still share a count. With 32 senders and three other readers on four shared cores, one run each of 40 reads gave:

| count | approximate | seconds |
| --- | --- | --- |
| at once | 0 | 3.4 |
| at the next even height | 1 | 13.6 |

Under a lighter flow, every eighth height took 15.4 s against 2.6 s, and neither had an approximate answer. So asking again nearly always ends in agreement, and waiting only uses up the second.

**No bug.** A list of sides is read page by page at its reader's pace, as one of reservations is. Each side in it is agreed, and none is missing that waited throughout, which is all that it says.

**Cost.** Two lookups in memory for each open row of a read. `Mandates` can take a second longer.

**Tests.** `TestRowsThatChangeAndChangeBackAreOfTheMarkedBlock` and `TestAMandatesOpenAmountsAreOfOneMoment`. The latter's twin, `TestAMandatesOpenAmountsAreOfOneMomentWhileTradesFlow`, is expected to fail.
