# released-holds-miss-close: `release-holds` ended the wrong party's hold in a close's funding

## How it showed

`TestABookAgreesWithTheFullListAtAnyPoint` was run on more seeds, with most trades made repos with dates. Its trace showed a motion that had ended the hold on an open, and not on its close.
So funding went on leaving out the close's proceeds. If the motion named the other party, it counted on them although the open was still held.

## Cause

Conditions name the buyer and the seller of the open. They were held against the motion with those of the close, who have changed places.

## Fix

`conditionsOf` turns a close's parties back.

## Test

feed: `TestAMotionEndsTheSamePartysHoldOnBothLegs`, which failed first.
