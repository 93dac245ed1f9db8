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
