# reads-wait-for-lost-history: a read at a point that was lost goes unanswered

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

A point does not name the recovery after which it was given.

## Fix

Not tried.

## Tests

None has been written.
