# edge-4: a signed trade settled twice if a venue also submitted it

## How it showed

A venue and a party each submitted a file that both parties had signed. The trade settled twice, once with the venue in its identity.

## Cause

`submit` put the venue's name into every row that had none.

## Fix

Only a row that bears no party's signature gets the venue (`claimForVenue`). No flag changes the identity of a signed row either.

## Tests

`TestScripts/venue_files` ends with the first case, which found two settled trades before the fix.

## Cost

None.

## The attempt to break it

By reading, a second reader tried a row with one signature, a JSON signature of the wrong length, a signed row beside `--venue` or `--trade-date`, and the reads and holds that share `claimForVenue`. Each row counts as signed and keeps its identity, or is refused. Nothing was found.
