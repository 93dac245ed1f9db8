# unmounted-archive-refilled: a node filled the bare mount point of its archive

## How it showed

The review of 0856bba started an authority before its `archive_dir` was mounted.

## Cause

Only a move looked for `this-is-the-archive`.

## Fix

A refill looks for it too.

## Tests

`TestABareMountPointIsNotRefilled`.
