# one-row-fails-call: one row that JSON cannot express fails its whole request

**Found by.** The review of 0856bba, by reading.

**How it showed.** A negative amount does so. Nothing is saved, and the SDK sends no such row.

**Cause.** A request is decoded whole.

**Still open.** Not tried. Each service would need to answer for a row that it never saw.

**Tests.** `TestARowThatJSONCannotExpressSparesItsNeighbours` is expected to fail.
