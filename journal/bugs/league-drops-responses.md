# league-drops-responses: a league could have a slow reader's response cut off

## How it showed

The review of 0856bba found it. Once a league left 512 MiB unread, the response that had stalled longest went, whoever's it was. **Part of this bug is open.**

## Cause

The choice ignored how much each member held.

## Fix

A member with no more than 256 KiB unread loses nothing while any other has more.

## Tests

`TestAMemberWithinItsPartLosesNoResponseHoweverSlowlyItReads`.

## What is still open

A longer response can still go if it has stalled for longer than all the league's. 600 members' longest responses do not fit any fixed bound, and a node cannot tell a reader that has paused from one that never reads.
To drop the largest holder's first would cut off long responses that are being read, which `TestUnreadResponsesAreBoundedHoweverLargeTheLeague` forbids. `TestALongResponseOutlastsItsReadersPause` is expected to fail.
