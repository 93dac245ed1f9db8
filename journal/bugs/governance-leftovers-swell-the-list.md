# governance-leftovers-swell-the-list: one operator could keep all the others from reading or approving any motion

## How it showed

In an attempt to break [ops-4](ops-4.md). The operators enacted one change a day. One of them proposed 16 motions of 50 KB about the same matter each day, to lapse in 30 days.
After 25 days the list of motions took 20 MB, and a client reads at most 16 MiB. `korvane motion approve` reads that list first, so it would have failed for a halt, and for the offender's replacement.

## Cause

A leftover is remembered until it would have lapsed, so that its ballots cannot open it again. But it stopped counting among its mover's 16 open motions as soon as it was void.

## Fix

It counts until it would have lapsed. So one operator can make the others keep no more than it could before leftovers were voided. A new key does not inherit the old key's leftovers.

## Tests

governance: `TestOneOperatorCannotSwellTheListOfMotionsWithLeftovers` is the first case, shortened to four days. Over 25 it printed `one operator has made the list of motions take 19999942 bytes`.
`TestALeftoverTakesItsMoversRoomOnlyUntilItWouldHaveLapsed` shows that the room comes back.

## Cost

A mover with 16 leftovers must wait until one would have lapsed, which is a day by default, or have another operator propose. No format changed.

## The attempt to break it

By reading, a second reader went through every way in which a motion is kept. Each either counts against its mover, is among the 32 that are kept for looking back, or needs five operators, as a void motion with all its approvals or a replaced mover does.
The count follows from what a snapshot has. Nothing was found.
