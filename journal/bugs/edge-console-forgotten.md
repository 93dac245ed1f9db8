# edge-console-forgotten: a search for a forgotten trade left another trade's answer on the console

## How it showed

By reading. The page threw an error when it was to describe a trade whose date is forgotten. So the answer to the search before stayed on the screen. Each later turn threw again before it had drawn the cycles, and the page said that the console did not answer.

## Cause

The page had no words for that state.

## Fix

It has them now.

## Tests

`TestThePageDescribesEveryStateOfATrade` gives a real browser each state that the API has. It printed `STATE_FORGOTTEN throws TypeError`.

## Cost

None.

## The attempt to break it

A second reader read the change and its test. The test takes the states from the API's own list, so it will also fail for one that is added later. Nothing was found.
