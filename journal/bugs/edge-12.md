# edge-12: a venue could not run `outcomes --exceptions`

## How it showed

The command ended with `BAD_PASS`, though promise B2 lets a venue read its exceptions.

## Cause

It asked the ledgers for the last settled cycle, and they take no venue's auth token.

## Fix

A venue asks the council (`Client.LastCommitted`). Its rows also name both parties, where they would have called the venue the seller.

## Tests

`TestScripts/venue_files` has the first case, which printed `korvane outcomes: BAD_PASS`.

## Cost

None.

## The attempt to break it

By reading, a second reader tried liars who name a cycle that is too high or too low. The number lies between two honest ones, and it only bounds a feed on which three authorities agree. Nothing was found.
