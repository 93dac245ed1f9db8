# league-drops-responses: a league could have a slow reader's response cut off

- **Severity:** delay
- **Who is affected:** Members that pause while reading a long response, while colluding members leave 512 MiB unread at that node.
- **What happens:** The response is dropped if the node's disk is nearly full, or busy with other responses.
- **What to do:** Ask again.

## How it showed

The review of 0856bba found it. Once a league left 512 MiB unread, the response that had stalled longest went, whoever's it was. A first fix spared only members with up to 256 KiB unread.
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

## One long response

One honest response can be longer than its member's part. Beside a league of 200, a reader of 4 MiB that paused for a second still lost it. A long response for each of 600 members does not fit in memory.
Shorter pages would not do, since the answer to `Submit` has no pages, and a response may be made before the league comes.

So a response of over 256 KiB that would be dropped is moved to a file without a name (apiserver/shelf.go). The log shares that disk. So a member has one there at a time, and earns 64 KiB of writing a second, which is the pace
below which a reader has stalled. All 600 together can cause 39 MB a second, after a burst of 16 MiB each. If less than 8 GiB is free, or 64 MiB are being written already, the response is dropped as before.

Every response of over 256 KiB is now copied once more as it is sent, 64 KiB at a time. Nothing is written unless 512 MiB are unread. It has not been driven on real processes.

`TestAPausedReaderKeepsOneLongResponseBesideALargeLeague` was expected to fail. It now goes through the filter, and checks the bytes. `TestANearlyFullDiskKeepsNoResponse` and `TestAMemberCanNeitherFillTheShelfNorKeepItBusy` are for the bounds.

## What is still open

A league can itself keep those 64 MiB in use, by reading of the code, and a nearly full disk takes nothing. `TestAPausedReaderKeepsItsResponseWhileOthersAreWrittenToTheShelf` is expected to fail.
