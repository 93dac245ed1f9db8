# blank-cancel-ends-all: a column `cancel` that marked no row ended them all

**Found by.** The attempt to break the members' fixes.

**How it showed.** `withdraw` ended three sides of three.

**Cause.** A blank meant "keep" only beside a marked row.

**Fix.** An unsigned file with that column ends only the rows that it marks.

**Cost.** None.

**Tests.** `TestScripts/files`.
