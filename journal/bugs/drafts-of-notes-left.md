# drafts-of-notes-left: a killed command left a `draft-` folder for good

## How it showed

A review found it by reading, and a test showed it.

## Cause

A note is written under that name, and then renamed. Nothing removed one that never was.

## Fix

Whoever writes a note removes the drafts that are over a day old.

## Tests

`TestTheDraftOfANoteThatAKilledCommandLeftIsRemoved`.
