# ready-without-history: a rebuilt node is ready before it has its archived history

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

Readiness does not count missing days.

## Fix

Not tried.

## Tests

None has been written.
