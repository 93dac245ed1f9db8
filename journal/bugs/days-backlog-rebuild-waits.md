# days-backlog-rebuild-waits: a rebuild waited for days that the peers archived as they settled a backlog

## How it showed

By a test against [days-backlog-archived](days-backlog-archived.md). A node was fetching the history of a checkpoint when the peers archived nine of its days, as they do at the end of a long halt.
With their archive folders away, it would have waited until the peers were three days further on. No data was lost.

## Cause

The fetch named the checkpoint's present day as the oldest that it reads. It reads every day that the checkpoint has not archived.

## Fix

It names the first of those, and so changes to a later checkpoint once the peers have archived that day. What has been fetched is kept.

## Tests

replica: `TestACheckpointIsGivenUpIfThePeersArchiveADayThatIsToBeFetched` printed `after 1h0m0s the fetch ended with: context deadline exceeded`. It also demands that nothing is given up before the peers archive.

## Cost

A rebuild that is under way when the peers archive a day downloads one more checkpoint. In normal running that is once a day at most. No format changed.

## The attempt to break it

By reading. The first day that is not archived is part of the offer, on which more peers must agree than can lie, so a liar cannot end a fetch unless an honest peer has archived the day.
A liar can side with the earlier offer and then with the later one, but only until the slower honest peer has the later one too. A fetch that is given up discards no blob, and its checkpoint is never written or offered. Nothing was found.
