# outage-venue-spends-all-room: one small venue's queue ended everybody's catching up

## How it showed

After five missed cycles, a venue sent its queue of six limits. Members who came one cycle later could save 2 trades, and not 10. No release had this bug.

## Cause

Members and venues had one count of missed limits, from which each cut took what the busiest had drawn. A venue with a small limit spent it with very few rows.

## Fix

Each venue has a count of its own, and the members have one. The rows that are handed on are still shared, so the bound on memory is the same.

## Tests

`TestMembersAndVenuesSpendOnlyTheirOwnMissedLimits` failed before the fix.
