# Tests that were changed with the fixes, and what a second reader made of them

This covers the changes since bfd13bc. [13-changed-tests.md](13-changed-tests.md) has the earlier ones, and those to the tests that failed now and then. Each verdict is by somebody who did not make the change.
