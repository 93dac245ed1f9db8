# files-still-misread: without totals, some cut files look whole

**Found by.** The review of 0856bba, by reading.

**How it showed.** A file that is cut at the end of a line is signed without its last rows. One that is cut in a last id or name is signed with a warning. An id that has lost leading zeros looks like any other.

**Cause.** The same bytes are a good file.

**Still open.** No fix is possible. The first n lines of a good file are a good file, byte for byte, so a reader that refuses one refuses the other. To demand totals would refuse ordinary files. With totals, every cut is refused.

**Tests.** `TestAFileThatHasLostItsLastRowsIsRefusedWithoutTotals` is expected to fail.
