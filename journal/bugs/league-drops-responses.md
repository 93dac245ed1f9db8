# league-drops-responses: a league could have a slow reader's response cut off

## How it showed

**Part of this bug is open.** The review of 0856bba found it. Once a league left 512 MiB unread, the response that had stalled longest went, whoever's it was. A first fix spared only members with up to 256 KiB unread.
Eight members could also leave 64 MiB unread, and so cost any member with 256 KiB on its way its next response.

## Cause

The choice did not go by how much each member held beside the others.

## Fix

Both rules now go by equal parts among the members that have anything unread. A member within its part of 384 MiB loses nothing that it has, however long it pauses. That is 655 KiB if all 600 are in league, and 6 MiB against 60.
Only a member over its part can lose a response. The last quarter is for long responses that are being read.

## Cost

None in ordinary use. A league can keep more than 64 MiB unread with fewer members, but never more than 512.

## Tests

`TestALongResponseOutlastsItsReadersPause` was expected to fail. `TestASmallLeagueCostsNoMemberItsSecondResponse` is new.
Equal parts of the whole 512 MiB failed `TestUnreadResponsesAreBoundedHoweverLargeTheLeague`, since a league just within its parts then had a long response dropped that was being read.

## What is still open

One honest response can be longer than its member's part. Beside a league of 200, a reader of 4 MiB that pauses for a second loses it. `TestAPausedReaderKeepsOneLongResponseBesideALargeLeague` is expected to fail.
A long response for each of 600 members does not fit in memory. A cure would keep stalled ones on disk, or let readers ask for shorter pages. Neither was built.
