# ops-9: `may-destroy disk` said yes for an empty mount point

## How it showed

With the disk unmounted, the command exited with 0, though the disk held a batch that other authorities needed.

## Cause

A missing file `vouched-after-cycle` counted as cycle 0, and nothing checked whose folder it was.

## Fix

The command first requires the `owner` file of that node, genesis and format (`replica.CheckOwner`), and otherwise exits with 1.

## Tests

`TestNoDiskIsGivenUpOnTheWordOfAnEmptyFolder` is the first case. It printed `exits with 0 YES`, and now passes. `TestScripts/deploy` has the same with no node running.

## Cost

There is no yes for a disk whose label is damaged until the node has been started on it once more.

## The attempt to break it

By reading, a second reader tried a folder that is absent, empty, locked, of another node, or has a damaged `vouched-after-cycle`. None gets a yes, and the command writes nothing in the folder. Nothing was found.
