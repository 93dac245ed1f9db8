# one-row-fails-call: one row that JSON cannot express fails its whole request

**Found by.** The review of 0856bba, by reading.

**How it showed.** A negative amount does so. Nothing is saved, and the SDK sends no such row.

**Cause.** A request is decoded whole.

**Fix.** If that fails, its rows are decoded one by one. The service gets an empty row in place of a bad one, and the answer to that becomes `MALFORMED`. One place does so for all six calls that answer row by row.

**Cost.** Such a request is decoded three times.

**Tests.** `TestARowThatJSONCannotExpressSparesItsNeighbours`.
