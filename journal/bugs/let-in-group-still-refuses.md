# let-in-group-still-refuses: a group that is let in again refuses a confirmation

CI found it at d3ae5a66, where `TestAGroupThatIsGivenUpConfirmsNothing` failed. Under the race detector, on one processor, it failed in 90 of 300 runs.

## How it showed

After both ledgers had let the council in again, its next confirmation ended with "another group has given this one up". Nothing was lost, and a later one succeeded.

## Cause

A keeper says whether it has given a group up each time that it saves a head. A confirmation went ahead once one ledger had saved the head, and then also counted the other ledger's last word, which was from before.

## Fix

While the keepers' last words would refuse it, a confirmation waits for all that are in reach, for at most the usual 3 s. A group that nobody has given up waits for nothing more.

## Cost

A group that a keeper has given up may take up to 3 s longer to refuse a confirmation. That was not timed.

## Test

`TestAGroupThatIsLetInAgainWaitsForItsSlowerKeepers` failed first. The test that found it is unchanged, and passed 300 times of 300.
