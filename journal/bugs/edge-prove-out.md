# edge-prove-out: `prove --out` replaced a link or a device

## How it showed

It was seen by hand.

## Cause

The proof was renamed over whatever had that name.

## Fix

`disk.WriteOutput` writes through a symbolic link, and refuses what is no regular file. `prove`, `renew`, `genesis`, `consent`, `roster --save`, `console user` and `check --summary` use it.

## Tests

`TestOutputReplacesNeitherALinkNorASpecialFile`, with a link and a named pipe. With `WriteFile` in its place, the link is replaced.

## Cost

None.

## The attempt to break it

A second reader tried the temporary file's name in place of the output's. A test showed that a link there was followed: see [edge-output-temporary](edge-output-temporary.md).
