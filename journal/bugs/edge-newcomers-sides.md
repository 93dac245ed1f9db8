# edge-newcomers-sides: a list of sides lost those with a new member

## How it showed

By reading. An SDK that had yet to learn of a member's admission listed that member's sides only on the first page, and reported no error. That broke P6.

## Cause

The SDK keeps the sides whose place lies within the page, and a place begins with the other party's number. It took a name that it did not know for member 0. The refresh that a response sets off runs in the background, so nothing waited for it.

## Fix

The SDK refreshes if a side that three authorities have confirmed names a member whom it does not know. A side that only liars name is dropped before that, so they cannot cause a refresh in this way.

## Tests

`TestAListHasAllTheSidesOfAMemberWhomTheSDKDoesNotKnowYet` printed `1023 allegements are listed, of 1124`.

## Cost

None.

## The attempt to break it

A second reader searched the SDK and the commands for other look-ups of a member, a venue or an asset that ignore a miss, and read each. The one that is left only sorts a funding read's assets. Nothing was found.
