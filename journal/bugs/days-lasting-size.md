# days-lasting-size: SIZING.md left out the lasting records

## How it showed

By reading. They stay in the data folder for good, and the figure for the disk was for the days that are not archived.

## Cause

The page was not brought up to date when those records were added.

## Fix

It now says what they need. The figures are estimates from the encodings, with a margin, and were not measured.

## Tests

None.

## Cost

None.

## The attempt to break it

A second reader held the page against the list of records that are never archived, by reading. It left out what each cycle adds, which is its certificates, counts and place in the accumulator, and each change in why a dated obligation waits.
The page now names those. Nothing was measured.
