# days-stand-in: history was moved to an empty folder that stood in for a lost mount

## How it showed

The check of the promises renamed the archive folders under running authorities. Each made the folder anew and moved the next day into it. A mount that returned would have hidden
that day at every node at once.

## Cause

A move made the folder if there was none, and took an empty one for the archive.

## Fix

Once any archived volume has left the data folder, a move needs an archive folder that has something in it. An empty one is first refilled from the peers, which works only if a peer's own
folder is there. Until then the day stays in the data folder, and the node logs why.

## Tests

replica: `TestNoHistoryIsMovedToAnEmptyStandInForTheArchiveFolder`. Without the rule it prints `a day was moved while there was no archive folder`.

## Cost

The data folder grows for as long as every archive folder of the group is away, as it does when its own is full. If all are lost for good, an operator must say so with a file named `this-is-the-archive`.

## The attempt to break it

A second reader tried, by test, the very first move, a mount point to which a peer had given one blob, and a node that had not restarted since its last move. The rule did not protect the first two: [days-first-move](days-first-move.md).
In the third, copies in memory hid that anything had left the data folder: [days-copy-in-memory](days-copy-in-memory.md).
