# console-lock-age: a lock's age began again at each restart

Fixed. Found in a browser, in the review of 0856bba.

## How it showed

After an authority's restart or pause, the console and `status` said "2.1 s" of a lock that was 32 s old. `oldest_lock_seconds` began again too, at ledgers' replicas as well, so each restart put off KorvaneOldLock.

## Cause

The age counted from when this process first looked.

## Fix

A node counts from its own sighting only if it [saw the lock begin](console-invented-times.md). Otherwise it counts from the cycle's cut-off, which is the only agreed time that the council has, and `status` and the console say "at most".
The metric takes the same bound, so it errs towards the alert. After a long outage it can be far above the truth, for the first 1.5 s or as long as that lock stands.

## Test

`TestAnAuthoritysOwnAbsenceIsInNoFigure` restarts an authority and a replica under a lock. Before the fix the replica said 0.14 s of a lock over 1.2 s old.
